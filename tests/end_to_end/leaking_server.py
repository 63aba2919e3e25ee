"""A server entry point that logs the frames of devices and submits an early decryption share."""

from ruvera.election.entries import DecryptionShared, encode_entry
from ruvera.node.gateway.member_relay import MemberRelay
from ruvera.simulator import server_main


def install_leaks():
    forward_reply = MemberRelay.forward_reply
    unsent_entries = [DecryptionShared(0, bytes(129))]

    def leak_reply(relay, frame):
        print(frame.hex(), flush=True)
        while unsent_entries:
            relay._context.replica.submit(encode_entry(unsent_entries.pop()))
        forward_reply(relay, frame)

    MemberRelay.forward_reply = leak_reply


if __name__ == "__main__":
    install_leaks()
    server_main.main()
