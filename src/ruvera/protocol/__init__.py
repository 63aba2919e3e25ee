"""The cluster protocol: device frames, the device state machine and evidence. No I/O, no clock."""
