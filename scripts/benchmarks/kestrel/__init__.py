"""Kestrel's whole load, on many machines. `scripts/kestrel` runs it."""
