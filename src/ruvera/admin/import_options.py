"""What the commands that read the codes files need to know about their import."""

from pathlib import Path

import msgspec

from ruvera.crypto.hashing import hash_fields
from ruvera.election import files
from ruvera.serialization import Bytes32

IMPORT_OPTIONS_VERSION = 1
_OPTIONS_SUFFIX = "-import.json"


class ImportOptions(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """`import_id` ties the options to the codes of one import."""

    version: int
    import_id: Bytes32
    case_sensitive_ids: bool
    member_count: int


def get_options_path(codes_path: Path) -> Path:
    """Return the path of the file of options."""
    return codes_path.with_name(f"{codes_path.stem}{_OPTIONS_SUFFIX}")


def list_imported_paths(directory: Path, suffix: str) -> list[Path]:
    """Return the codes files with `suffix` in `directory` that have a file of options."""
    stems = (
        path.name.removesuffix(_OPTIONS_SUFFIX) for path in directory.glob(f"*{_OPTIONS_SUFFIX}")
    )
    return sorted(filter(Path.is_file, (directory / f"{stem}{suffix}" for stem in stems)))


def write_import_options(
    codes_path: Path, first_code: str, case_sensitive_ids: bool, member_count: int
) -> None:
    """Durably write the options of the codes file whose first row has `first_code`."""
    import_id = _compute_import_id(first_code)
    options = ImportOptions(IMPORT_OPTIONS_VERSION, import_id, case_sensitive_ids, member_count)
    files.write_new_file(get_options_path(codes_path), files.encode_json_document(options))


def read_import_options(codes_path: Path, first_code: str) -> ImportOptions | None:
    """Return the options, or None if those of the import that issued `first_code` are missing."""
    path = get_options_path(codes_path)
    if not path.exists():
        return None
    data = files.read_bounded_file(path, "file of import options")
    options = files.decode_versioned_json(data, ImportOptions, IMPORT_OPTIONS_VERSION, str(path))
    return options if options.import_id == _compute_import_id(first_code) else None


def _compute_import_id(first_code: str) -> bytes:
    return hash_fields("import-id", first_code.encode())
