"""The static site with the voter page and the status page. Its sources are in web/."""
