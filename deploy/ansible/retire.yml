- name: Erase the keys against a proof of the result, and stop the servers
  hosts: ruvera_servers
  become: true
  gather_facts: false
  vars:
    ansible_pipelining: true
  tasks:
    - name: Run the role's tasks
      ansible.builtin.import_role:
        name: ruvera_server
        tasks_from: retire
