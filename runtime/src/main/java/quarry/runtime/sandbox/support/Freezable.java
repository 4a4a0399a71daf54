package quarry.runtime.sandbox.support;

/**
 * One of the JDK's collections, in the subclass that {@link CollectionClasses} generates. A job's
 * class may extend that, so these names are ones that it is unlikely to use.
 */
public interface Freezable {
  boolean isFrozen$();

  void freeze$();
}
