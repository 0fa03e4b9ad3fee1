"""A black-box check of Tallyway's promises. See promisecheck/README.md."""
