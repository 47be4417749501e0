"""The parts of benchmarks/slow-machine."""
