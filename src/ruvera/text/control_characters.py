"""Makes untrusted text safe to print."""

_CONTROL_CHARACTERS = dict.fromkeys([*range(0x20), *range(0x7F, 0xA0)], " ")


def remove_control_characters(text: str) -> str:
    """Return `text` from a server or a manifest in a form that cannot control a terminal."""
    return text.translate(_CONTROL_CHARACTERS)
