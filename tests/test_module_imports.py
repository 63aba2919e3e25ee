"""No module imports a test module. Shared code belongs in a support module or a conftest.py."""

import ast


def list_imported_names(path):
    """Return the dotted names that `path` imports, including those after `from ... import`."""
    return [
        f"{getattr(node, 'module', '')}.{alias.name}"
        for node in ast.walk(ast.parse(path.read_text()))
        if isinstance(node, ast.Import | ast.ImportFrom)
        for alias in node.names
    ]


def test_no_module_imports_a_test_module(pytestconfig):
    root = pytestconfig.rootpath
    paths = [*root.glob("tests/**/*.py"), *root.glob("benchmarks/**/*.py")]
    test_modules = {path.stem for path in paths if path.stem.startswith("test_")}
    violations = [
        f"{path.relative_to(root)} imports {name}"
        for path in paths
        for name in list_imported_names(path)
        if test_modules.intersection(name.split("."))
    ]
    assert violations == []
