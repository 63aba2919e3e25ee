- name: Inspect the host
  ansible.builtin.import_tasks: inspect.yml

- name: Require this election's keys
  ansible.builtin.assert:
    that: ruvera_has_secret_keys
    fail_msg: "{{ ruvera_key_directory }} has no secret keys. Run prepare.yml, or restore them."
    quiet: true

- name: Refuse to replace another election's server
  ansible.builtin.assert:
    that:
      - ruvera_active_markers | difference([ruvera_active_marker]) | length == 0
      - not ruvera_has_manual_deployment
    fail_msg: Another election on this host is not retired.
    quiet: true

- name: Compute the manifest's fingerprint
  ansible.builtin.stat:
    path: "{{ [ruvera_working_directory, ruvera_election_source, 'manifest.json'] | path_join }}"
    checksum_algorithm: sha256
  delegate_to: localhost
  become: false
  register: ruvera_source_manifest

- name: Compare it with the published one
  ansible.builtin.assert:
    that: (ruvera_source_manifest.stat.checksum | default(none)) == (ruvera_fingerprint | default(''))
    fail_msg: >-
      {{ ruvera_election_source }}/manifest.json is missing, or its fingerprint is not
      ruvera_fingerprint. Set that to the fingerprint that the officer has published.
    quiet: true

- name: Compute the installed manifest's fingerprint
  ansible.builtin.stat:
    path: "{{ ruvera_election_directory }}/manifest.json"
    checksum_algorithm: sha256
  register: ruvera_installed_manifest

- name: Refuse to replace the manifest of a started server
  ansible.builtin.assert:
    that: >-
      ruvera_active_marker not in ruvera_paths
      or (ruvera_installed_manifest.stat.checksum | default(ruvera_fingerprint)) == ruvera_fingerprint
    fail_msg: "{{ ruvera_election }} was started with another manifest. Use a new ruvera_election."
    quiet: true

- name: Copy the manifest and the roll
  ansible.builtin.copy:
    src: "{{ [ruvera_working_directory, ruvera_election_source, item] | path_join }}"
    dest: "{{ ruvera_election_directory }}/{{ item }}"
    mode: "0644"
  loop: [manifest.json, roll.bin]

# An initialized directory claims that the server never stored anything, so one that has lost its
# disk must start with an empty directory instead.
- name: Prepare the first start
  when: ruvera_unused_marker in ruvera_paths
  block:
    - name: Initialize the data directory
      ansible.builtin.command:
        argv: "{{ [ruvera_command, 'init'] + ruvera_directory_arguments }}"
        creates: "{{ ruvera_key_directory }}/initialized-*"
      become_user: "{{ ruvera_user }}"

    - name: Mark the keys as used
      ansible.builtin.file:
        path: "{{ ruvera_unused_marker }}"
        state: absent

- name: Mark the election as active
  ansible.builtin.copy:
    content: "{{ ruvera_fingerprint }}\n"
    dest: "{{ ruvera_active_marker }}"
    mode: "0644"

- name: Install the unit
  ansible.builtin.template:
    src: ruvera-tally.service.j2
    dest: "{{ ruvera_unit_directory }}/{{ ruvera_service }}.service"
    mode: "0644"
  register: ruvera_unit

# No task restarts a server, since restarting several at once can stop the vote.
- name: Start the server
  ansible.builtin.systemd_service:
    name: "{{ ruvera_service }}"
    daemon_reload: true
    enabled: true
    state: started

- name: Wait until it serves this election
  ansible.builtin.uri:
    url: https://127.0.0.1:{{ ruvera_port }}/v1/status
    validate_certs: false # The certificate does not name the loopback address.
    use_proxy: false
  register: ruvera_status
  until: (ruvera_status.json.manifest_digest | default('')) == ruvera_fingerprint
  retries: 60
  delay: 2

- name: Report a pending restart
  ansible.builtin.debug:
    msg: The unit has changed. Restart one server at a time, and wait for /readyz after each.
  when: ruvera_unit is changed and ruvera_active_marker in ruvera_paths
