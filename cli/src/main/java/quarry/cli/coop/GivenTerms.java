package quarry.cli.coop;

import static java.util.Objects.requireNonNullElse;

import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import quarry.peer.keys.Terms;

/** The terms that an operator gives, as options or in a roster's row. Null means none was given. */
record GivenTerms(
    @Nullable String campus,
    @Nullable Boolean researcher,
    @Nullable Boolean alwaysOn,
    @Nullable Duration valid,
    @Nullable Integer machines) {
  private static final Duration USUAL_VALIDITY = Duration.ofDays(400);

  GivenTerms orElse(GivenTerms others) {
    return new GivenTerms(
        campus != null ? campus : others.campus,
        researcher != null ? researcher : others.researcher,
        alwaysOn != null ? alwaysOn : others.alwaysOn,
        valid != null ? valid : others.valid,
        machines != null ? machines : others.machines);
  }

  /** A member keeps the earlier terms that are not given again. The time starts anew. */
  Terms applyTo(String name, @Nullable Terms earlier) {
    Instant expires = Instant.now().plus(requireNonNullElse(valid, USUAL_VALIDITY));
    Terms base = requireNonNullElse(earlier, new Terms(name, "main", false, false, expires));
    return new Terms(
        name,
        requireNonNullElse(campus, base.campus()),
        requireNonNullElse(researcher, base.maySubmit()),
        requireNonNullElse(alwaysOn, base.alwaysOn()),
        expires,
        requireNonNullElse(machines, base.machines()));
  }
}
