"""The one format in which commands state a number of items."""


def format_count(count: int, noun: str) -> str:
    """Return `count` and the regular English `noun`, such as "1 entry" or "1,200 entries"."""
    if count != 1:
        noun = f"{noun[:-1]}ies" if noun[-1] == "y" and noun[-2] not in "aeiou" else f"{noun}s"
    return f"{count:,} {noun}"
