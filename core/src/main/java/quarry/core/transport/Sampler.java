package quarry.core.transport;

import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import quarry.core.members.Member;

/** Draws up to so many live peers at random, among those that are wanted. */
public interface Sampler extends BiFunction<Integer, Predicate<Member>, List<Member>> {}
