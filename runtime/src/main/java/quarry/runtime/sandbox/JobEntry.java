package quarry.runtime.sandbox;

import java.util.AbstractMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a job's class really extends in place of {@code SimpleImmutableEntry}, whose own fields are
 * out of reach when a static field has to be copied. Guava's maps are made of such entries.
 */
@SuppressWarnings({"serial", "EqualsHashCode"}) // The sandbox gives each subclass a hash code.
public abstract class JobEntry
    extends AbstractMap.SimpleImmutableEntry<@Nullable Object, @Nullable Object> {
  private final @Nullable Object key;
  private final @Nullable Object value;

  protected JobEntry(@Nullable Object key, @Nullable Object value) {
    super(null, null);
    this.key = key;
    this.value = value;
  }

  protected JobEntry(Map.Entry<?, ?> entry) {
    this(entry.getKey(), entry.getValue());
  }

  @Override
  public @Nullable Object getKey() {
    return key;
  }

  @Override
  public @Nullable Object getValue() {
    return value;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Map.Entry<?, ?> entry
        && Objects.equals(key, entry.getKey())
        && Objects.equals(value, entry.getValue());
  }
}
