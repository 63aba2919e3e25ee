"""The election clock, key generation, closing and decryption."""
