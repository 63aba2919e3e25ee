ruvera_working_directory: "{{ lookup('ansible.builtin.env', 'PWD') }}"
ruvera_public_key_path: >-
  {{ [ruvera_working_directory, ruvera_public_key_directory, inventory_hostname ~ '.json'] | path_join }}
ruvera_command: "{{ ruvera_install_directory }}/bin/ruvera"
ruvera_directory: "{{ ruvera_configuration_root }}/elections/{{ ruvera_election }}"
ruvera_key_directory: "{{ ruvera_directory }}/keys"
ruvera_election_directory: "{{ ruvera_directory }}/election"
ruvera_data_directory: "{{ ruvera_data_root }}/{{ ruvera_election }}"
ruvera_directory_arguments:
  - --election={{ ruvera_election_directory }}
  - --keys={{ ruvera_key_directory }}
  - --data={{ ruvera_data_directory }}
ruvera_browser_arguments:
  - --browser-certificate={{ ruvera_browser_certificate }}
  - --browser-key={{ ruvera_browser_key }}
ruvera_worker_arguments: "{{ [] if ruvera_workers == '' else ['--workers=' ~ ruvera_workers] }}"
# Exists from the first start until the retirement.
ruvera_active_marker: "{{ ruvera_directory }}/active"
# Exists from the generation of the keys until the first start. A restored backup has none.
ruvera_unused_marker: "{{ ruvera_directory }}/unused"

# From tasks/inspect.yml.
ruvera_paths: "{{ ruvera_files.files | map(attribute='path') | list }}"
ruvera_active_markers: "{{ ruvera_paths | select('search', '/elections/[^/]+/active$') | list }}"
ruvera_has_public_keys: "{{ (ruvera_key_directory ~ '/public-keys.json') in ruvera_paths }}"
ruvera_has_secret_keys: "{{ (ruvera_key_directory ~ '/secret-keys.json') in ruvera_paths }}"
# `ruvera keys erase` erases this file last.
ruvera_has_tls_key: "{{ (ruvera_key_directory ~ '/tls-key.pem') in ruvera_paths }}"
ruvera_has_manual_deployment: "{{ (ruvera_configuration_root ~ '/keys/secret-keys.json') in ruvera_paths }}"
