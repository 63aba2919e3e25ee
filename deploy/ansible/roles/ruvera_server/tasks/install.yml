- name: Look for the installed wheel's checksum
  ansible.builtin.stat:
    path: "{{ ruvera_install_directory }}/wheel.sha1"
  register: ruvera_installed

- name: Install the wheel
  vars:
    ruvera_wheel_source: "{{ [ruvera_working_directory, ruvera_wheel] | path_join }}"
    ruvera_wheel_checksum: "{{ ruvera_wheel_file.stat.checksum }}"
    ruvera_wheel_path: "{{ ruvera_install_directory }}/{{ ruvera_wheel | basename }}"
  block:
    - name: Compute the wheel's checksum
      ansible.builtin.stat:
        path: "{{ ruvera_wheel_source }}"
      delegate_to: localhost
      become: false
      register: ruvera_wheel_file
      failed_when: not ruvera_wheel_file.stat.exists

    - name: Replace the release
      when: (ruvera_installed.stat.checksum | default('')) != (ruvera_wheel_checksum | checksum)
      block:
        - name: Refuse an upgrade during an election
          ansible.builtin.assert:
            that: ruvera_active_markers | length == 0 and not ruvera_has_manual_deployment
            fail_msg: ruvera_wheel differs from the installed release. Retire the election first.
            quiet: true

        - name: Create the installation directory
          ansible.builtin.file:
            path: "{{ ruvera_install_directory }}"
            state: directory
            mode: "0755"

        - name: Copy the wheel
          ansible.builtin.copy:
            src: "{{ ruvera_wheel_source }}"
            dest: "{{ ruvera_wheel_path }}"
            mode: "0644"

        - name: Install it into the virtual environment
          ansible.builtin.shell: >
            umask 022 &&
            {{ ruvera_python | quote }} -m venv {{ ruvera_install_directory | quote }} &&
            {{ ruvera_install_directory | quote }}/bin/pip install --force-reinstall
            {{ ruvera_wheel_path | quote }}
          changed_when: true

        - name: Record its checksum
          ansible.builtin.copy:
            content: "{{ ruvera_wheel_checksum }}"
            dest: "{{ ruvera_install_directory }}/wheel.sha1"
            mode: "0644"
