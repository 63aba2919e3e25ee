# Required: ruvera_election, a name for this election's directories. The inventory from
# `ruvera deployment hosts` sets ruvera_host and ruvera_port.

# Paths on the control node. Relative ones start at the working directory.
ruvera_wheel: "" # If empty, ruvera_install_directory must already have the release.
ruvera_public_key_directory: public-keys
ruvera_election_source: election
ruvera_proof: ""

# Paths on each server. The certificate and its key must be readable by ruvera_user.
ruvera_browser_certificate: ""
ruvera_browser_key: ""
ruvera_python: /usr/bin/python3 # ruvera_user must be able to run it.
ruvera_install_directory: /opt/ruvera
ruvera_configuration_root: /etc/ruvera
ruvera_data_root: /var/lib/ruvera
ruvera_unit_directory: /etc/systemd/system

ruvera_user: ruvera
ruvera_service: ruvera-tally
ruvera_workers: "" # `ruvera server --workers`. If empty, one for each further core.
# Further arguments of `ruvera server`.
ruvera_arguments: []
