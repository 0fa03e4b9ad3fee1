"""Plays the clients, and records what they send and get back. It judges nothing."""
