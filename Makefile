# Everything is built with the release profile, so that RocksDB is compiled once.
.PHONY: build up test golden golden-folder

# Where scripts/setup puts Go, if this machine's is too old.
export PATH := $(CURDIR)/target/tools/go/bin:$(PATH)

build:
	@scripts/setup build
	cargo build --release --locked

up: build
	target/release/stratum up --nodes 5 --dir .stratum

test:
	@scripts/setup test
	cargo fmt --all --check
	cargo clippy --release --locked --workspace --all-targets -- -D warnings
	cargo test --release --locked --workspace

# These two only add. See docs/formats.md.
golden:
	ADD_GOLDEN=1 cargo test --release --locked --workspace --test golden

golden-folder:
	cargo test --release --locked --workspace --test processes golden::add_archive -- --ignored
