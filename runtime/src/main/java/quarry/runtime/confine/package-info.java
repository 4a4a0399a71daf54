/** Has the operating system deny a worker what no job needs, in case one breaks the JVM. */
package quarry.runtime.confine;
