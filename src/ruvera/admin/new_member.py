"""The checks that keep an addition from giving a member a second vote."""

from collections.abc import Iterator, Sequence

from msgspec.structs import replace

from ruvera.admin.codes_file import FIXED_COLUMNS, CodeRow, CodesFile
from ruvera.admin.member import Member, fold_search_text, split_name
from ruvera.admin.member_columns import NameColumns
from ruvera.election.amendments import AmendmentKind, AmendmentLog
from ruvera.election.credentials import has_valid_checksum
from ruvera.errors import InputError
from ruvera.text.count_format import format_count


def check_new_member(
    codes: CodesFile,
    log: AmendmentLog,
    member: Member,
    other_cells: Sequence[str],
    *,
    allows_similar: bool,
) -> Member:
    """Raise InputError if a row shows that `member` has a vote, or resembles one who has.

    Return `member`, with the spelling that its ID has in the codes files.
    """
    rule, member_id = codes.identity_rule, member.member_id
    for row in _find_similar_rows(codes, member, other_cells):
        other, voter_index = row.member, row.find_voter_index(log)
        is_member = voter_index is not None and log.is_member(voter_index)
        if rule.fold_id(other.member_id) == rule.fold_id(member_id):
            if is_member:
                check_not_postal_voter(log, voter_index, other.member_id)
                raise InputError(
                    f"{other.member_id!r} is already a member; `ruvera roll lookup` prints the "
                    "code, and `ruvera amend reissue` gives a new one"
                )
            member = replace(member, member_id=other.member_id)
        elif is_member and not allows_similar:
            raise InputError(
                f"{member_id!r} resembles the member {other.member_id!r} ({other.name!r}); "
                "pass --allow-similar if they are two members"
            )
        elif not allows_similar and (
            rule.compute_id_key(other.member_id) == rule.compute_id_key(member_id)
        ):
            # With two spellings, the earlier one would keep selecting the dead code.
            raise InputError(
                f"{member_id!r} resembles the former member {other.member_id!r} ({other.name!r}); "
                "add that ID, or pass --allow-similar if they are two persons"
            )
    return member


def check_not_postal_voter(log: AmendmentLog, voter_index: int | None, member_id: str) -> None:
    """Refuse the addition of a postal voter without advising a reissue, which clears the mark."""
    if voter_index in log.postal_voters:
        raise InputError(f"{member_id!r} is already a member, who votes by post and needs no code")


def list_unknown_additions(codes: CodesFile, log: AmendmentLog) -> list[int]:
    """Return the voter indexes of the added members who have no row in `codes`."""
    rows = (row for row in codes.read_candidates([]) if has_valid_checksum(row.code))
    known_indexes = {row.find_voter_index(log) for row in rows}
    added_indexes = range(log.manifest.roll_size, log.index_count)
    return [index for index in added_indexes if log.is_member(index) and index not in known_indexes]


def find_unknown_reissues(codes: CodesFile, log: AmendmentLog) -> set[int]:
    """Return the voter indexes of the members with a reissue whose code is not in `codes`."""
    if not log.counts[AmendmentKind.REISSUE]:
        return set()
    known_keys = {
        row.derive_public_key(log.manifest)
        for latest_row in codes.read_candidates([])
        for row in latest_row.iterate_versions()
        if has_valid_checksum(row.code)
    }
    return {
        item.voter_index
        for item in log.entries
        if item.kind is AmendmentKind.REISSUE
        and item.public_key not in known_keys
        and log.is_member(item.voter_index)
    }


def check_no_unknown_additions(codes: CodesFile, log: AmendmentLog) -> None:
    """Raise InputError if the ledger has a member with whom a new one cannot be compared."""
    if indexes := list_unknown_additions(codes, log):
        raise InputError(
            f"{codes.amendments_path} lacks {format_count(len(indexes), 'member')} whom another "
            f"copy of the files or an interrupted command has added (the first is voter "
            f"{indexes[0]}), so this may be the same person. Repeat those `amend add` commands "
            "here without --allow-similar, which adds nobody twice. Pass --allow-similar "
            "only if this is another person"
        )


def check_no_unknown_addresses(
    codes: CodesFile, log: AmendmentLog, member: Member, other_cells: Sequence[str]
) -> None:
    """Raise InputError if another copy may have given the address of `member` to a namesake."""
    indexes = find_unknown_reissues(codes, log) if member.email else set()
    parse_name = NameColumns(codes.columns[len(FIXED_COLUMNS) :]).parse_name
    name = parse_name(member.name, other_cells)
    for row in codes.iterate_rows() if indexes else ():
        if row.find_voter_index(log) in indexes and (
            name.is_namesake(parse_name(row.member.name, row.other_cells))
        ):
            raise InputError(
                f"{member.member_id!r} may be the member {row.member.member_id!r} "
                f"({row.member.name!r}), whose code another copy of the files has reissued, "
                "possibly to this address. Add the member on that copy, or pass --allow-similar "
                "if they are two members"
            )


def _find_similar_rows(
    codes: CodesFile, member: Member, other_cells: Sequence[str]
) -> Iterator[CodeRow]:
    """Yield the latest row of each member who has, or had, the keys of `member`."""
    parse_name = NameColumns(codes.columns[len(FIXED_COLUMNS) :]).parse_name
    rule, name = codes.identity_rule, parse_name(member.name, other_cells)

    def compute_keys(item: Member, cells: Sequence[str]) -> set[object]:
        keys: set[object] = {rule.compute_id_key(item.member_id)}
        # In a list without IDs, the import would have taken a corrected address as the ID.
        if codes.is_email_the_id and item.email:
            keys.add(rule.compute_id_key(item.email))
        address = rule.compute_address_key(item, cells)
        if address and name.is_namesake(parse_name(item.name, cells)):
            keys.add(("address", address))
        return keys

    locations = set(codes.index.find_by_keys(member.member_id, member.email))
    if member.email:
        locations.update(codes.index.find_by_keys(member.email, ""))
    elif street := rule.compute_address_key(member, other_cells):
        locations.update(codes.index.find_by_words(split_name(fold_search_text(street))))
    keys = compute_keys(member, other_cells)
    for row in codes.read_candidates(sorted(locations)):
        versions = row.iterate_versions()
        if any(keys & compute_keys(item.member, item.other_cells) for item in versions):
            # Only a look-up by ID is certain to include the imported row among the versions.
            yield from codes.find_members([row.member.member_id])
