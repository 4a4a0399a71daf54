/**
 * A job's input files as a tree of payloads: how it is built, and how it is checked and searched.
 *
 * <p>Invariants: the same files give the same tree. A file of 64 KiB or more has the same chunks in
 * every job. A submitter may write any tree, so every reader goes through {@link
 * quarry.model.inputs.InputIndex}, which holds all the limits.
 */
package quarry.model.inputs;
