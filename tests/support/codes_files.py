"""The codes file of a test election."""

from ruvera.admin.codes_file import FIXED_COLUMNS
from ruvera.election.credentials import format_code


def write_codes_file(election, path):
    """Write one row for each credential of `election`, with the member ID M<voter index>."""
    rows = (
        f"M{index},Member {index},m{index}@example.org,{format_code(credential)},"
        for index, credential in enumerate(election.credentials)
    )
    path.write_text("\n".join([",".join(FIXED_COLUMNS), *rows, ""]))
