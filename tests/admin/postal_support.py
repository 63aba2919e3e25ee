"""The input files of the tests of `ruvera postal`."""

from pathlib import Path


def mark_members(
    election, member_ids, expected_exit_code=0, header="member_id", arguments="", **options
):
    Path("postal.csv").write_text("\n".join([header, *member_ids]))
    Path("online.csv").unlink(missing_ok=True)
    command = f"postal mark postal.csv --output online.csv {arguments}"
    return election.run_command(command, expected_exit_code, **options)


def write_totals(election, counts):
    labels = election.log.manifest.questions[0].options
    lines = [f'"{label}" = {count}' for label, count in zip(labels, counts, strict=True)]
    Path("totals.toml").write_text("\n".join([f"ballots = {sum(counts)}", "[question.1]", *lines]))
