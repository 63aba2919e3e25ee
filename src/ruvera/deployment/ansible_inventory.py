"""Converts the officer's inventory into the Ansible inventory of one operator."""

from ruvera.admin.inventory import Inventory
from ruvera.errors import InputError

GROUP_NAME = "ruvera_servers"


def build_ansible_inventory(inventory: Inventory, operator: str | None) -> dict[str, object]:
    """Return the servers of `operator`, which may be None unless the inventory names several.

    Whoever runs the playbooks is root on each host, and therefore its operator.
    """
    names = list(dict.fromkeys(inventory.operator_names))
    if operator not in names and (operator is not None or len(names) > 1):
        expected = f"one of {', '.join(map(repr, names))}" if names else "none, as in the inventory"
        actual = "missing" if operator is None else repr(operator)
        raise InputError(f"--operator is {actual}, expected {expected}")
    hosts = {
        server.name: {
            "ansible_host": server.host,
            "ruvera_host": server.host,
            "ruvera_port": server.port,
        }
        for server in inventory.servers
        if operator in (None, (server.operator or "").strip())
    }
    return {GROUP_NAME: {"hosts": hosts}}
