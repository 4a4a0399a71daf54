package quarry.core.kernel;

/** A step that runs no code of the job's, and whose report comes from a timer. */
public record TimedStep(Clock.Timer timer) implements Workers.Step {
  @Override
  public void setPaused(boolean paused) {}

  @Override
  public void hurry() {}

  @Override
  public void cancel() {
    timer.cancel();
  }
}
