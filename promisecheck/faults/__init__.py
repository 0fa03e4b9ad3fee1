"""Runs a cluster on this machine, breaks it, and writes the fault log."""
