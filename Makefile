# Everything is built with the release profile, so that RocksDB is compiled once.
.PHONY: build up lint test docs golden golden-folder

# Where scripts/setup puts the Python linters, and Go if this machine's is too old.
LINTERS := target/tools/linters/bin
export PATH := $(CURDIR)/target/tools/go/bin:$(PATH)

build:
	@scripts/setup build
	cargo build --release --locked

up: build
	target/release/stratum up --nodes 5 --dir .stratum

# The Python client is type-checked by a test, in stratum/tests/processes/clients, since it must be built first.
# The Go client's tests run from there too, since they need a cluster.
lint:
	@scripts/setup test
	scripts/generate-docs --check
	$(LINTERS)/ruff check
	$(LINTERS)/mypy --strict --cache-dir target/mypy scripts/generate-docs
	$(LINTERS)/mypy --strict --cache-dir target/mypy scripts/benchmark scripts/benchmarks
	$(LINTERS)/mypy --strict --cache-dir target/mypy scripts/floods
	$(LINTERS)/mypy --strict --cache-dir target/mypy scripts/test-names
	! gofmt -l testing clients/go | grep .
	for module in audit referee compat/etcd; do go vet -C testing/$$module ./... || exit; done
	go vet -C clients/go ./...
	cargo fmt --all --check
	cargo clippy --release --locked --workspace --all-targets -- -D warnings

CARGO_TEST := cargo test --release --locked --workspace
# These judge nothing by the real clock, so they run side by side, the longest first. The others run one at a time.
UNTIMED := golden failed_calls meta seeds liveness recovery kit models model registry_simulation simulation
TIMED = $(filter-out $(UNTIMED),$(shell scripts/test-names))

test: lint
	go test -C testing/audit ./...
	go test -C testing/referee ./check ./workload
	$(CARGO_TEST) --no-run
	$(MAKE) --jobs $$(( ($$(nproc) + 7) / 8 )) --output-sync $(UNTIMED:%=test-%)
	$(CARGO_TEST) --lib --bins $(or $(TIMED:%=--test %),$(error scripts/test-names lists nothing))
	$(CARGO_TEST) --doc

test-%:
	$(CARGO_TEST) --test $*

docs:
	scripts/generate-docs

# These two only add. See docs/formats.md.
golden:
	ADD_GOLDEN=1 $(CARGO_TEST) --test golden

golden-folder:
	$(CARGO_TEST) --test processes add_archive -- --ignored
