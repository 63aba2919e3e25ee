import pytest

from ruvera.text.count_format import format_count


@pytest.mark.parametrize(
    ("count", "noun", "expected"),
    [
        (0, "ballot", "0 ballots"),
        (1, "entry", "1 entry"),
        (1200, "entry", "1,200 entries"),
        (2, "key", "2 keys"),
    ],
)
def test_noun_agrees_with_its_count(count, noun, expected):
    assert format_count(count, noun) == expected
