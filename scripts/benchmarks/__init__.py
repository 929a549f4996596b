"""The figures of scripts/benchmark."""
