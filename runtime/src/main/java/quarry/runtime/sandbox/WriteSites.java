package quarry.runtime.sandbox;

import java.lang.classfile.Instruction;
import java.lang.reflect.AccessFlag;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import quarry.runtime.sandbox.WriteTracer.Place;
import quarry.runtime.sandbox.WriteTracer.Write;
import quarry.runtime.sandbox.classes.Checker;
import quarry.runtime.sandbox.classes.JobClass;
import quarry.runtime.sandbox.classes.Reach;

/** What {@link GivenWrites} needs to know of a job's code, whichever class it starts from. */
final class WriteSites {
  final Reach reach;

  private final Map<Place, List<Write>> writes = new HashMap<>();
  private final Map<JobClass.Field, Set<JobClass.Method>> changers = new HashMap<>();
  private final Map<JobClass.Method, ReplacedParts> replaced = new HashMap<>();
  private final Map<Object, List<JobClass>> implementers = new HashMap<>();

  WriteSites(Reach reach, Collection<Write> all) {
    this.reach = reach;
    for (Write write : all) {
      Place place = write.place();
      writes.computeIfAbsent(place, _ -> new ArrayList<>()).add(write);
      if (reach.checker.check((Instruction) place.method().code().get(place.at()))
          instanceof Checker.OwnField(JobClass.Field field)) {
        changers.computeIfAbsent(field, _ -> new HashSet<>()).add(place.method());
      }
    }
  }

  List<Write> at(Place place) {
    return writes.getOrDefault(place, List.of());
  }

  ReplacedParts replacedIn(JobClass.Method method) {
    return replaced.computeIfAbsent(
        method, _ -> new ReplacedParts(reach, method, this::isChangedOutside));
  }

  private boolean isChangedOutside(JobClass.Field field, JobClass.Method method) {
    return !Set.of(method).containsAll(changers.getOrDefault(field, Set.of()));
  }

  /** The job's classes below one of its own types, or one of the JDK's. */
  List<JobClass> implementers(Object supertype) {
    return implementers.computeIfAbsent(
        supertype,
        _ ->
            reach.present().stream()
                .filter(type ->
                    supertype instanceof Class<?> platform
                        ? reach.classes.ancestry(type).platform().stream()
                            .anyMatch(platform::isAssignableFrom)
                        : reach.classes.ancestry(type).own().contains(supertype))
                .toList());
  }

  /** The class's method, or else each default that it may inherit. */
  List<JobClass.Method> implementations(JobClass type, String signature) {
    List<JobClass.Method> found = new ArrayList<>();
    for (JobClass own : reach.classes.ancestry(type).own()) {
      JobClass.Method method = own.methods.get(signature);
      if (method != null && hasCode(method)) {
        found.add(method);
        if (!own.is(AccessFlag.INTERFACE)) {
          break;
        }
      }
    }
    return found;
  }

  List<JobClass.Method> calledFromOutside(JobClass type) {
    return reach.classes.ancestry(type).own().stream()
        .flatMap(own -> own.methods.values().stream())
        .filter(method -> reach.isCalledFromOutside(method) && hasCode(method))
        .toList();
  }

  private boolean hasCode(JobClass.Method method) {
    return method.isVirtual() && reach.isReached(method) && !method.code().isEmpty();
  }
}
