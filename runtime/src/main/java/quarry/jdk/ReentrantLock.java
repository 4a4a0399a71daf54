package quarry.jdk;

/** No other thread ever holds it. */
public class ReentrantLock implements Lock {
  @Override
  public void lock() {}

  @Override
  public boolean tryLock() {
    return true;
  }

  @Override
  public void unlock() {}
}
