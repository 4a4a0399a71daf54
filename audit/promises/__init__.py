"""The check of every promise on one machine. P1, P2, ... are those of audit/PROMISES.md."""
