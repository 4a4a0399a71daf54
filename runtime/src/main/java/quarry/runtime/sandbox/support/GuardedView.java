package quarry.runtime.sandbox.support;

/** A view, iterator or live entry that cannot change what it shows once that is frozen. */
public interface GuardedView {
  /** The JDK's own view, which job code must never get. */
  Object shown();

  /** The collection or array that a write would change. */
  Object root();
}
