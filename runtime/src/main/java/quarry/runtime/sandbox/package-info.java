/**
 * Loads a job's jar as a {@link quarry.runtime.sandbox.JobCode}: checked, rewritten and
 * initialised. It uses {@code rewrite}, which uses {@code classes}, which uses {@code support}, and
 * {@code SandboxLayersTest} keeps that order.
 *
 * <p>Every class is initialised, and its static fields frozen, before any task runs. Whether a job
 * is refused follows from its jar and inputs alone. The analyses behind {@code Handover} only save
 * time: a job has the same value if each answers "maybe".
 */
package quarry.runtime.sandbox;
