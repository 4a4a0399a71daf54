"""A black-box check of the grid's promises. See README.md."""
