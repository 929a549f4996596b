# Everything is built with the release profile, so that RocksDB is compiled once.
.PHONY: build up install package lint test docs golden golden-folder

# Where scripts/setup puts the Python linters, and Go if this machine's is too old.
LINTERS := target/tools/linters/bin
export PATH := $(CURDIR)/target/tools/go/bin:$(PATH)

PREFIX ?= $(HOME)/.local

build:
	@scripts/setup build
	cargo build --release --locked

up: build
	target/release/stratum up --nodes 5 --dir .stratum

install: build
	install -D target/release/stratum "$(DESTDIR)$(PREFIX)/bin/stratum"

package: build
	scripts/package target/release/stratum target

# The Python client is type-checked by a test, in stratum/tests/processes/clients, since it must be built first.
# The Go client's tests run from there too, since they need a cluster.
lint:
	@scripts/setup test
	scripts/generate-docs --check
	$(LINTERS)/ruff check
	$(LINTERS)/mypy --strict --cache-dir target/mypy scripts/generate-docs
	$(LINTERS)/mypy --strict --cache-dir target/mypy scripts/floods
	$(LINTERS)/mypy --strict --cache-dir target/mypy scripts/kestrel
	! gofmt -l testing clients/go | grep .
	for module in audit referee compat/etcd; do go vet -C testing/$$module ./... || exit; done
	go vet -C clients/go ./...
	cargo fmt --all --check
	cargo clippy --release --locked --workspace --all-targets -- -D warnings

test: lint
	go test -C testing/audit ./...
	go test -C testing/referee ./check ./workload
	cargo test --release --locked --workspace

docs:
	scripts/generate-docs

# These two only add. See docs/formats.md.
golden:
	ADD_GOLDEN=1 cargo test --release --locked --workspace --test golden

golden-folder:
	cargo test --release --locked --workspace --test processes add_archive -- --ignored
