package quarry.runtime.sandbox;

/** Marks a job's classes that are no records and inherit no state from the JDK. */
public interface JobObject {}
