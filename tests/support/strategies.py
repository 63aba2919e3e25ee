"""Hypothesis strategies for group elements, and settings that make the tests reproducible."""

from random import Random

from hypothesis import settings
from hypothesis import strategies as st

from ruvera.crypto.group import ORDER, multiply_base

reproducible = settings(derandomize=True, database=None, deadline=None)
scalars = st.sampled_from([0, 1, 255, 256, ORDER - 1]) | st.binary(min_size=32, max_size=32).map(
    lambda data: int.from_bytes(data) % ORDER
)
unreduced_scalars = st.builds(lambda scalar, k: scalar + k * ORDER, scalars, st.integers(-2, 2))
points = scalars.map(multiply_base)
rngs = st.integers(0, 2**32).map(Random)
