/**
 * This peer's part of one job: its tasks and joins, and what each still waits for.
 *
 * <p>A join has the same result in every order of arrival, and only tasks whose results are still
 * needed are run.
 */
package quarry.core.graph;
