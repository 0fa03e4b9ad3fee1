"""A black-box check of Tallyway's promises. See docs/promise-check.md."""
