- name: Validate the election's name
  ansible.builtin.assert:
    that: (ruvera_election | default('') | string) is match('[A-Za-z0-9][A-Za-z0-9._-]*$')
    fail_msg: Set ruvera_election to a name of letters, digits and hyphens, such as agm-2030.
    quiet: true

- name: List the host's key files and markers
  ansible.builtin.find:
    paths: "{{ ruvera_configuration_root }}"
    patterns: [active, unused, manifest.json, public-keys.json, secret-keys.json, tls-key.pem]
    recurse: true
    follow: true
  register: ruvera_files
