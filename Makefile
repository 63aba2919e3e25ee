PYTHON ?= python3
BIN := .venv/bin

.PHONY: demo test test-python test-web lint install

demo: .venv/installed
	$(BIN)/ruvera demo

install: .venv/installed

test: test-python test-web

test-python: .venv/installed-dev
	$(BIN)/pytest -q -n auto --maxprocesses 12 --dist worksteal

test-web: .venv/installed web/node_modules/.package-lock.json
	cd web && PATH="$(CURDIR)/$(BIN):$$PATH" npm test

lint: .venv/installed-dev web/node_modules/.package-lock.json
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy --strict src
	cd web && npm run lint

$(BIN)/pip:
	$(PYTHON) -m venv .venv

.venv/installed: pyproject.toml | $(BIN)/pip
	$(BIN)/pip install --quiet --editable .
	touch $@

.venv/installed-dev: pyproject.toml | $(BIN)/pip
	$(BIN)/pip install --quiet --editable '.[dev]'
	touch .venv/installed $@

web/node_modules/.package-lock.json: web/package-lock.json
	cd web && npm ci --no-audit --no-fund
