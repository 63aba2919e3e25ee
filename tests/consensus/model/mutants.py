"""Derives from the source of `ruvera.consensus.safety` one mutant for each condition and write."""

import ast
from functools import cache
from pathlib import Path
from types import ModuleType

from ruvera.consensus import safety

_SOURCE = Path(safety.__file__).read_text()


def _list_replacements(function):
    """Yield a node, its replacement, and a description of the change."""
    for node in ast.walk(function):
        match node:
            case ast.BoolOp(op=operator, values=operands):
                for operand in operands:
                    others = [item for item in operands if item is not operand]
                    remainder = ast.BoolOp(operator, others) if others[1:] else others[0]
                    yield node, remainder, f"without {ast.unparse(operand)}"
            case ast.If(test=test) | ast.IfExp(test=test) | ast.comprehension(ifs=[test]):
                for value in () if isinstance(test, ast.BoolOp) else (True, False):
                    yield test, ast.Constant(value), f"{value} for {ast.unparse(test)}"
            case ast.Dict(values=values):
                for value in values:
                    if not isinstance(value, ast.Constant):
                        yield value, ast.Constant(True), f"True for {ast.unparse(value)}"
            case ast.Return(value=test) if _is_single_condition(function, test):
                yield test, ast.Constant(True), f"True for {ast.unparse(test)}"
            case ast.Assign(targets=[ast.Attribute(), *_]) | ast.Expr(value=ast.Call()):
                yield node, ast.Pass(), f"without {ast.unparse(node)}"


def _is_single_condition(function, node):
    is_predicate = ast.unparse(function.returns) == "bool"
    return is_predicate and not isinstance(node, ast.BoolOp | ast.Constant | ast.Subscript)


def _list_mutations(tree):
    mutations = {}
    for function in ast.walk(tree):
        if isinstance(function, ast.FunctionDef) and function.name != "__init__":
            for node, replacement, description in _list_replacements(function):
                name = f"{function.name}: {description}"
                while name in mutations:
                    name += " (again)"
                mutations[name] = node, replacement
    return mutations


def list_mutant_names():
    return list(_list_mutations(ast.parse(_SOURCE)))


@cache
def load_mutant(name):
    tree = ast.parse(_SOURCE)
    target, replacement = _list_mutations(tree)[name]

    class Replacer(ast.NodeTransformer):
        def visit(self, node):
            return replacement if node is target else self.generic_visit(node)

    module = ModuleType(safety.__name__)
    code = compile(ast.fix_missing_locations(Replacer().visit(tree)), f"<{name}>", "exec")
    exec(code, module.__dict__)
    return module
