# The keys are erased before the server stops: `keys erase` verifies the proof, so a wrong one
# leaves the server running. No task deletes the data directory.
- name: Inspect the host
  ansible.builtin.import_tasks: inspect.yml

- name: Require a known election
  ansible.builtin.assert:
    that: ruvera_has_public_keys
    fail_msg: This host has no election named {{ ruvera_election }}.
    quiet: true

- name: Erase the keys
  when: ruvera_has_secret_keys or ruvera_has_tls_key
  block:
    - name: Require a proof of the result
      ansible.builtin.assert:
        that: ruvera_proof | length > 0
        fail_msg: Set ruvera_proof to the officer's file from `ruvera keys prove-result`.
        quiet: true

    - name: Copy the proof
      ansible.builtin.copy:
        src: "{{ [ruvera_working_directory, ruvera_proof] | path_join }}"
        dest: "{{ ruvera_directory }}/result-proof.json"
        mode: "0644"

    - name: Verify the proof and erase the keys
      ansible.builtin.command:
        argv:
          - "{{ ruvera_command }}"
          - keys
          - erase
          - --keys={{ ruvera_key_directory }}
          - --proof={{ ruvera_directory }}/result-proof.json
      become_user: "{{ ruvera_user }}"
      changed_when: true

- name: End the service
  when: ruvera_active_marker in ruvera_paths
  block:
    - name: Stop and disable the server
      ansible.builtin.systemd_service:
        name: "{{ ruvera_service }}"
        enabled: false
        state: stopped

    - name: Mark the election as retired
      ansible.builtin.file:
        path: "{{ ruvera_active_marker }}"
        state: absent
