package quarry.api;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Gives each task its own copy of a static field, for a memo, a counter or scratch space. Without
 * it, a static field and all that it reaches are read-only once the class is initialised.
 *
 * <pre>{@code
 * @PerTask static final Map<Long, Long> MEMO = new HashMap<>();
 * }</pre>
 *
 * <p>Each task or continuation that uses the field runs the field's initialiser again, so <b>no
 * task sees what another wrote</b>, and a tally restarts in each task. To add up across tasks,
 * return values. To share work, use {@link SharedTask} or {@link Minimax}.
 *
 * <p>The initialiser must give the same whenever it runs. So it may not use another class's marked
 * state, and an unmarked field that it reads is read-only from then on.
 *
 * <p>No object that the initialiser made may leave the task: hand on a copy. A generator that it
 * made may be used only once the task has seeded it.
 *
 * <p>On a class, it covers all the static fields and blocks of that class, but not those of its
 * nested classes. An enum cannot be marked as a whole.
 */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.FIELD, ElementType.TYPE})
public @interface PerTask {}
