"""Storage, attestation, replication and repair of clusters' evidence."""
