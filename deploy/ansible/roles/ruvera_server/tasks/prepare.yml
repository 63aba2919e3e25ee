- name: Inspect the host
  ansible.builtin.import_tasks: inspect.yml

- name: Refuse to replace lost keys
  ansible.builtin.assert:
    that: ruvera_has_public_keys or ruvera_public_key_path is not exists
    fail_msg: >-
      {{ ruvera_public_key_path }} exists, but the host has no keys for {{ ruvera_election }}.
      Restore its backup to {{ ruvera_key_directory }} or, for a new election, set another
      ruvera_public_key_directory.
    quiet: true

- name: Install the release
  ansible.builtin.include_tasks: install.yml
  when: ruvera_wheel | length > 0

- name: Look up the user
  ansible.builtin.getent:
    database: passwd
    key: "{{ ruvera_user }}"
    fail_key: false

- name: Create the user
  ansible.builtin.user:
    name: "{{ ruvera_user }}"
    system: true
    create_home: false
  when: ansible_facts.getent_passwd[ruvera_user] is none

- name: Create the election's directory
  ansible.builtin.file:
    path: "{{ ruvera_election_directory }}"
    state: directory
    mode: "0755"

- name: Create the key and data directories
  ansible.builtin.file:
    path: "{{ item }}"
    state: directory
    owner: "{{ ruvera_user }}"
    mode: "0700"
  loop:
    - "{{ ruvera_key_directory }}"
    - "{{ ruvera_data_root }}"

- name: Create the keys
  when: not ruvera_has_public_keys
  block:
    - name: Generate the keys on the host
      ansible.builtin.command:
        argv:
          - "{{ ruvera_command }}"
          - keys
          - generate
          - --name={{ inventory_hostname }}
          - --host={{ ruvera_host }}
          - --keys={{ ruvera_key_directory }}
      become_user: "{{ ruvera_user }}"
      changed_when: true
      register: ruvera_generation

    - name: Mark the keys as unused
      ansible.builtin.copy:
        content: "{{ ruvera_generation.stdout_lines[0] }}\n"
        dest: "{{ ruvera_unused_marker }}"
        mode: "0644"

    - name: Show the fingerprint to read to the officer
      ansible.builtin.debug:
        msg: "{{ ruvera_generation.stdout_lines[0] }}"

- name: Fetch the public keys, the only file that leaves the host
  ansible.builtin.fetch:
    src: "{{ ruvera_key_directory }}/public-keys.json"
    dest: "{{ ruvera_public_key_path }}"
    flat: true
