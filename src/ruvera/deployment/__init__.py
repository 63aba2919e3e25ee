"""Tools for operators: the Ansible inventory, monitoring files and the deployment check."""
