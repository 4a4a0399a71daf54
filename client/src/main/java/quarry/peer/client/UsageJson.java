package quarry.peer.client;

import java.util.LinkedHashMap;
import java.util.Map;
import quarry.wire.GridUsage;

/** The grid's usage as the command and the HTTP API give it. */
public final class UsageJson {
  private UsageJson() {}

  public static Map<String, Object> of(GridUsage usage) {
    Map<String, Object> object = new LinkedHashMap<>();
    object.put("certified", false);
    object.put("note", note(usage));
    object.put("peers", usage.getPeers());
    object.put("peers_reporting", usage.getPeersReporting());
    object.put("cpu_s_by_researcher", largestFirst(usage.getCpuSByResearcherMap()));
    object.put("cpu_s_by_campus", largestFirst(usage.getCpuSByCampusMap()));
    return object;
  }

  public static String note(GridUsage usage) {
    return "Reported by %,d of the %,d peers online, and not certified. It counts all their work since they joined, checks included. A large grid's figures are scaled from a sample."
        .formatted(usage.getPeersReporting(), usage.getPeers());
  }

  public static Map<String, Double> largestFirst(Map<String, Double> seconds) {
    Map<String, Double> sorted = new LinkedHashMap<>();
    seconds.entrySet().stream()
        .sorted(Map.Entry.<String, Double>comparingByValue().reversed())
        .forEach(it -> sorted.put(it.getKey(), Math.rint(it.getValue() * 1000) / 1000));
    return sorted;
  }
}
