"""The mutants still fit the source. `python -m tests.standing_mutants.run` runs them all."""

import ast

import pytest
from msgspec.structs import replace

from tests.standing_mutants.run import MUTANTS, ROOT_DIRECTORY, find_failure


@pytest.mark.parametrize("name", MUTANTS)
def test_mutant_applies_and_names_an_existing_test(name):
    ast.parse(MUTANTS[name].build_source())
    path, test_name = MUTANTS[name].test.split("::")
    assert f"def {test_name}(" in (ROOT_DIRECTORY / "tests" / path).read_text()


def test_only_a_changed_source_fails_its_test():
    mutant = MUTANTS["exclusive_deposit_of_exposed_join"]
    assert mutant.test in find_failure(mutant)
    assert find_failure(replace(mutant, replacement=mutant.original)) is None
