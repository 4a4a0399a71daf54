/**
 * The one store of bytes by hash: jobs' code and inputs, and the large parts of tasks and values.
 *
 * <p>Invariants: a payload is stored once, whichever jobs name it. One that is held or pinned is
 * never evicted. A pin is recorded only after its payloads are synced. All else is one cache.
 */
package quarry.core.payloads;
