# The first of these interpreters with a supported version creates the virtual environment.
PYTHON ?= python3 python3.13 python3.12 python3.11
CHECK_VERSION := import sys; sys.exit(not (3, 11) <= sys.version_info < (3, 14))
BIN := .venv/bin
# These directories of tests/ simulate many elections or start servers.
SLOW_TESTS := admin compatibility consensus deployment end_to_end independent node server simulation

.PHONY: demo test test-fast test-python test-web lint install

demo: .venv/installed
	$(BIN)/ruvera demo

install: .venv/installed

test: test-python test-web

test-fast: .venv/installed-dev web/node_modules/.package-lock.json
	$(BIN)/pytest -q -n auto --dist worksteal -m "not slow" $(SLOW_TESTS:%=--ignore=tests/%)
	cd web && npm run test:unit

test-python: .venv/installed-dev
	$(BIN)/pytest -q -n auto --maxprocesses 12 --dist worksteal

test-web: .venv/installed web/node_modules/.package-lock.json
	cd web && PATH="$(CURDIR)/$(BIN):$$PATH" npm test

lint: .venv/installed-dev web/node_modules/.package-lock.json
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy --strict src
	$(BIN)/lint-imports --no-cache --no-logo
	cd web && npm run lint

$(BIN)/pip:
	@for python in $(PYTHON); do \
	    if "$$python" -c '$(CHECK_VERSION)' 2>/dev/null; then exec "$$python" -m venv .venv; fi; \
	done; \
	echo "Ruvera Tally needs Python 3.11, 3.12 or 3.13 (coincurve does not support 3.14)." >&2; \
	echo "Tried: $(PYTHON). Install one, or run: make PYTHON=/path/to/python3.13" >&2; \
	exit 1

.venv/installed: pyproject.toml | $(BIN)/pip
	$(BIN)/pip install --quiet --editable .
	touch $@

.venv/installed-dev: pyproject.toml | $(BIN)/pip
	$(BIN)/pip install --quiet --editable '.[dev]'
	touch .venv/installed $@

web/node_modules/.package-lock.json: web/package-lock.json
	cd web && npm ci --no-audit --no-fund
