- name: Install Ruvera, generate each server's keys, and fetch the public keys
  hosts: ruvera_servers
  become: true
  gather_facts: false
  vars:
    ansible_pipelining: true
  tasks:
    - name: Run the role's tasks
      ansible.builtin.import_role:
        name: ruvera_server
        tasks_from: prepare
