"""Losses of the network between chosen devices and all servers."""

from math import inf

from ruvera.protocol import frames
from tests.simulation.harness.device_socket import DeviceSocket


class DeviceNetwork:
    """Drops an offline voter's frames. A connection that has lost a frame never recovers."""

    def __init__(self, election, monkeypatch):
        self._election = election
        self._online_times_s = {}
        self._triggers = {}
        self._broken_sockets = set()
        send, deliver = DeviceSocket.send_to_device, DeviceSocket.deliver_to_server

        def send_to_device(socket, data):
            if self._is_delivered(socket, frames.decode_server_frame(data)):
                send(socket, data)

        def deliver_to_server(socket, data):
            if self._is_delivered(socket, frames.decode_device_frame(data)):
                deliver(socket, data)

        monkeypatch.setattr(DeviceSocket, "send_to_device", send_to_device)
        monkeypatch.setattr(DeviceSocket, "deliver_to_server", deliver_to_server)

    def disconnect_devices(self, devices, duration_s, frame_type=None):
        """Take `devices` offline for `duration_s`, from now or from their next `frame_type`."""
        for device in devices:
            voter = device.row.voter_index
            if frame_type is None:
                self._online_times_s[voter] = self._election.world.now_s + duration_s
            else:
                self._triggers[voter, frame_type] = duration_s

    def _is_delivered(self, socket, frame):
        hello = frame if isinstance(frame, frames.Hello) else socket.hello
        voter, now_s = hello and hello.join.header.voter_index, self._election.world.now_s
        if duration_s := self._triggers.pop((voter, type(frame)), None):
            self._online_times_s[voter] = now_s + duration_s
        if now_s < self._online_times_s.get(voter, -inf):
            self._broken_sockets.add(socket)
            socket.is_silent = True
            if socket.hello is None:
                socket.close_server_side()  # The connection would not have been established.
        return socket not in self._broken_sockets
