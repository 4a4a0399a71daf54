package quarry.runtime.sandbox.support;

/** Marks a job's classes that are no records and inherit no state from the JDK. */
public interface JobObject {}
