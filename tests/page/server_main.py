"""The server entry point of the browser tests."""

from ruvera.simulator import server_main
from tests.admin.server_launcher import extend_deal_timeout

if __name__ == "__main__":
    with extend_deal_timeout():
        server_main.main()
