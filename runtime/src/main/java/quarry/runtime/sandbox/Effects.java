package quarry.runtime.sandbox;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The kinds of thing that pieces of code may do, by themselves or through what they lead to. */
final class Effects {
  private final Map<Object, Set<Class<?>>> kinds = new HashMap<>();
  private final Map<Object, List<Object>> callers = new HashMap<>();

  /** Add to it before {@link #spread}, and read it after. */
  Set<Class<?>> of(Object code) {
    return kinds.computeIfAbsent(code, _ -> new HashSet<>());
  }

  void calls(Object caller, Object callee) {
    callers.computeIfAbsent(callee, _ -> new ArrayList<>()).add(caller);
  }

  void spread() {
    ArrayDeque<Object> changed = new ArrayDeque<>(kinds.keySet());
    while (!changed.isEmpty()) {
      Object callee = changed.remove();
      for (Object caller : callers.getOrDefault(callee, List.of())) {
        if (of(caller).addAll(of(callee))) {
          changed.add(caller);
        }
      }
    }
  }
}
