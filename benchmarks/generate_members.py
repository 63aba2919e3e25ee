"""Prints a member CSV, as input for timing `ruvera roll check` and `ruvera roll import`.

Usage: python benchmarks/generate_members.py 2000000 > members.csv
"""

import csv
import sys
from random import Random

import click

GIVEN_NAMES = ("Amara", "Björn", "Chen", "Dolores", "Émile", "Fatima", "Grzegorz", "Hana")
FAMILY_NAMES = ("Muñoz", "O'Neill", "Okafor", "Søndergaard", "Nguyễn", "van der Berg", "Smith")


@click.command()
@click.argument("member_count", type=click.IntRange(min=1))
def main(member_count: int) -> None:
    """Print MEMBER_COUNT members with distinct IDs in random order."""
    rng = Random(0)
    writer = csv.writer(sys.stdout)
    writer.writerow(("member_id", "name", "email"))
    for number in rng.sample(range(10 * member_count), member_count):
        name = f"{rng.choice(FAMILY_NAMES)}, {rng.choice(GIVEN_NAMES)}"
        writer.writerow((f"M-{number:08}", name, f"member.{number}@example.org"))


if __name__ == "__main__":
    main()
