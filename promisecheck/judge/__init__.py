"""Holds a record against each promise. It reads files only."""
