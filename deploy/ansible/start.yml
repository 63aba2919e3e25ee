- name: Install the election and start the servers
  hosts: ruvera_servers
  become: true
  gather_facts: false
  vars:
    ansible_pipelining: true
  tasks:
    - name: Run the role's tasks
      ansible.builtin.import_role:
        name: ruvera_server
        tasks_from: start
