"""Fault tests of a real fleet on any set of machines. See docs/internals/fault-tests.md."""
