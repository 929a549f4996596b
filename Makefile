# Everything is built with the release profile, so that RocksDB is compiled once. docs/testing.md has the tiers of checks.
.PHONY: build up package program check test ci long docs golden golden-folder compilers tools lint quick-lint slow-lint \
	built-tests alone-tests simulated-tests real-tests doc-tests go-tests last-release audit scripts
MAKEFLAGS += --jobs

# Where scripts/setup puts the Python linters, and Go if this machine's is too old.
LINTERS := target/tools/linters/bin
export PATH := $(CURDIR)/target/tools/go/bin:$(PATH)

# Incremental builds take seconds and give slower programs, so only the loop has them.
export CARGO_INCREMENTAL ?= 0
INCREMENTAL := CARGO_INCREMENTAL=1
WORKSPACE := --release --locked --workspace
BUILD_TESTS := cargo test $(WORKSPACE) --no-run --message-format=json-render-diagnostics
# Takes only the CPU that the tests on a real clock leave.
IDLE := $(shell chrt --idle 0 true 2>/dev/null && echo chrt --idle 0 || echo nice)

build: compilers
	cargo build --release --locked

up: compilers
	cargo build $(WORKSPACE) --bin stratum
	target/release/stratum up --nodes 5 --dir .stratum

# The Debian package, of the profile-guided build unless you give a PROGRAM.
package: compilers
	$(if $(PROGRAM),,scripts/build-guided)
	scripts/package "$(or $(PROGRAM),target/guided/stratum)" target

# The loop. Naming a test gives the dependencies the features that they have in tests, so that no crate is compiled twice.
program: compilers
	$(INCREMENTAL) cargo build $(WORKSPACE) --bin stratum --test wire

# The simulator and what is built on it take longer to compile and to run than all the rest.
SLOW_CRATES := stratum-sim stratum-lab bank registry work-queue outside-layers faulty-database
check: quick-lint
	$(INCREMENTAL) cargo clippy $(WORKSPACE) --all-targets -- -D warnings
	$(INCREMENTAL) $(BUILD_TESTS) $(SLOW_CRATES:%=--exclude %) --lib --test wire --test replay | scripts/test

test: lint simulated-tests real-tests doc-tests

ci: test audit scripts
	scripts/known-issues

long: tools build
	scripts/long-suite

compilers:
	@scripts/setup build

tools: compilers
	@scripts/setup test

lint: quick-lint slow-lint

# The Python client is type-checked by a test, in stratum/tests/processes/clients, since it must be built first.
# The Go and Java clients' tests run from there too, since they need a cluster.
quick-lint: tools
	scripts/generate-docs --check
	$(LINTERS)/ruff check
	for script in etcd-speed generate-docs floods test; do $(LINTERS)/mypy --strict --cache-dir target/mypy scripts/$$script || exit; done
	for script in benchmark kestrel; do $(LINTERS)/mypy --strict --cache-dir target/mypy scripts/$$script scripts/benchmarks || exit; done
	! gofmt -l testing clients/go | grep .
	for module in audit referee witness/recorder compat/etcd; do go vet -C testing/$$module ./... || exit; done
	go vet -C clients/go ./...
	mvn --batch-mode --quiet --file clients/java -Dstratum.build=$(CURDIR)/target/java checkstyle:check
	cargo fmt --all --check

# Only one cargo works at a time, and the tests should not wait for this one.
slow-lint: tools $(if $(filter test ci,$(MAKECMDGOALS)),alone-tests)
	$(IDLE) cargo clippy $(WORKSPACE) --all-targets -- -D warnings

built-tests: compilers
	mkdir -p target
	$(BUILD_TESTS) >target/tests.json

# They need an idle machine, so what came before has ended, and the rest waits.
alone-tests: built-tests quick-lint go-tests
	scripts/test alone <target/tests.json

simulated-tests: alone-tests
	$(IDLE) scripts/test simulated <target/tests.json

real-tests: alone-tests
	scripts/test real <target/tests.json

doc-tests: alone-tests
	$(IDLE) cargo test $(WORKSPACE) --doc

go-tests: tools
	go test -C testing/audit ./...
	go test -C testing/witness/recorder ./...
	go test -C testing/referee ./check ./workload

last-release: alone-tests
	$(IDLE) scripts/build-release
	$(IDLE) scripts/build-release 97c10ed1

# Whatever reads a real clock runs in turn, so that none of it meets more load than it was written for.
audit: real-tests
	testing/audit/short
	testing/witness/run short

scripts: audit last-release
	testing/defects/run promises mended open

docs:
	scripts/generate-docs

# These two only add. See docs/formats.md.
golden:
	ADD_GOLDEN=1 $(INCREMENTAL) cargo test $(WORKSPACE) --test golden

golden-folder:
	cargo test $(WORKSPACE) --test processes add_archive -- --ignored
