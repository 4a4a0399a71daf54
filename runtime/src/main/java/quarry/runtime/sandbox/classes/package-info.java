/**
 * Reads a job's class files, finds what its main class can reach, and says what each instruction
 * refers to and whether a job may do that.
 *
 * <p>The class files may be hostile, so work and memory are bounded here, and none of the job's
 * code runs. Lambdas and other dynamic calls become ordinary code first, and are then checked like
 * any other. Nothing here asks what code is for.
 */
package quarry.runtime.sandbox.classes;
