import json

import pytest
from click.testing import CliRunner

from ruvera.cli.main import main
from ruvera.election.question import Question, Wording
from ruvera.page.site import load_site_translations
from ruvera.page.translation import (
    BUILT_IN_LANGUAGES,
    decode_translation,
    list_missing_keys,
    load_built_in_translation,
)
from tests.support.elections import create_test_election


def build_site(directory, languages, *options):
    """Return the command's result, and the languages of the site."""
    texts = {"text": "Question", "options": ("No", "Yes")}
    translations = tuple(Wording(language=language, **texts) for language in languages[1:])
    question = Question(language=languages[0], translations=translations, **texts)
    create_test_election(3, 10, questions=[question]).write(directory / "election")
    arguments = ["--election", directory / "election", "--output", directory / "site", *options]
    arguments += ["--server-url", "https://{name}.example.org"]
    result = CliRunner().invoke(main, ["page", "build", *map(str, arguments)])
    if result.exit_code:
        return result, None
    return result, [item.language for item in load_site_translations(directory / "site")]


@pytest.mark.parametrize("language", BUILT_IN_LANGUAGES)
def test_built_in_translation_has_the_english_keys_and_placeholders(language):
    assert list_missing_keys(load_built_in_translation(language)) == []
    output = CliRunner().invoke(main, ["page", "translation", language]).stdout_bytes
    translation = decode_translation(output, language)
    assert (translation.language, translation.is_machine_translated) == (language, language != "en")


@pytest.mark.parametrize(
    ("languages", "options", "expected_languages"),
    [
        ([""], [], ["en"]),
        (["sv"], [], ["sv"]),
        (["es-MX", "fi", "es-ES", "de", "en"], [], ["es", "en", "de"]),
        (["sv"], ["--translation", "fr", "--translation", "en"], ["fr", "en"]),
    ],
)
def test_site_has_the_selected_languages_or_those_of_the_questions(
    tmp_path, languages, options, expected_languages
):
    result, site_languages = build_site(tmp_path, languages, *options)
    assert site_languages == expected_languages
    assert result.stderr.count("machine-translated") == len(set(expected_languages) - {"en"})


def test_reviewed_translation_loses_its_label(tmp_path):
    translation = json.loads(CliRunner().invoke(main, ["page", "translation", "sv"]).stdout)
    path = tmp_path / "sv.json"
    path.write_text(json.dumps(translation | {"is_machine_translated": False}))
    result, site_languages = build_site(tmp_path, ["sv"], "--translation", path)
    assert (site_languages, result.stderr) == (["sv"], "")


def test_unknown_language_is_refused_with_the_built_in_ones(tmp_path):
    result, _ = build_site(tmp_path, ["fi"], "--translation", "fi")
    assert "'fi' is neither a file nor one of en, de, es, fr, sv" in result.stderr
