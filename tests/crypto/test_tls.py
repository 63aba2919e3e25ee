import ssl

from ruvera.crypto.tls import prefer_x25519


def test_python_without_x25519_selection_keeps_the_default_groups():
    requested_names = []

    class LegacyContext(ssl.SSLContext):
        def set_ecdh_curve(self, name):
            requested_names.append(name)
            raise ssl.SSLError("[EC: UNKNOWN_GROUP] unknown group")

    prefer_x25519(LegacyContext(ssl.PROTOCOL_TLS_CLIENT))
    assert requested_names == ["X25519"]
