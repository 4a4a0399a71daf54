package quarry.jdk;

/** What a {@link Timer} never runs. */
public abstract class TimerTask implements Runnable {}
