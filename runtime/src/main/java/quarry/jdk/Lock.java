package quarry.jdk;

/** The part of a lock that needs no other thread. */
public interface Lock {
  void lock();

  boolean tryLock();

  void unlock();
}
