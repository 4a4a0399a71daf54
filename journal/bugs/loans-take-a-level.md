# Shared tasks that pass a list down failed at 50,000 levels

**How it showed.** A chain of 60,000 failed as nested more than 100,000 deep. Release 0.2.0 ran it.

**Found by** a model testing the limits.

**Cause.** The task that lends a shared one its objects takes a level. It cannot do without, since peers require a child to be deeper than its parent.

**Fix.** A job with such tasks may go 200,000 levels from its root. Between two shared tasks the limit stays, since a label has 17 bits for the depth.

**Test.** `KnownRefusalsTest`.

**Cost.** An endless chain in such a job may take twice as long to fail.
