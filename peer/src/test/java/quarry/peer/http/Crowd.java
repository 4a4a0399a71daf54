package quarry.peer.http;

import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import quarry.core.identity.Identity;
import quarry.core.identity.OwnerId;
import quarry.core.identity.PeerId;
import quarry.core.members.Member;
import quarry.core.members.Members;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.wire.Credential;

/** A member list of any size, on twelve campuses of uneven sizes. */
final class Crowd {
  static final String MARKUP = "<img src=x onerror=alert(1)>";

  private Crowd() {}

  /** It answers only the questions that the API asks. */
  static Members of(int size) {
    return of(IntStream.range(0, size).mapToObj(Crowd::member).toList());
  }

  static Members of(List<Member> all) {
    return of(all, List.of());
  }

  static Members of(List<Member> all, List<Member> offline) {
    Map<String, Integer> sizes =
        all.stream()
            .collect(
                Collectors.toMap(it -> it.identity().campus(), _ -> 1, Integer::sum, TreeMap::new));
    return (Members)
        Proxy.newProxyInstance(
            Members.class.getClassLoader(),
            new Class<?>[] {Members.class},
            (_, method, args) ->
                switch (method.getName()) {
                  case "all" -> all;
                  case "offline" -> offline;
                  case "mayOmitPeers" -> true;
                  case "size" -> all.size();
                  case "campuses" -> List.copyOf(sizes.keySet());
                  case "sizeOf" -> sizes.get((String) args[0]);
                  case "find" -> all.get(Math.floorMod(args[0].hashCode(), all.size()));
                  default -> throw new UnsupportedOperationException(method.getName());
                });
  }

  private static Member member(int index) {
    Hash key = Hasher.of("crowd").add(index).hash();
    int campus = (int) Math.sqrt(Math.floorMod(key.a(), 144));
    Credential.Builder credential = Credential.newBuilder();
    credential
        .getMemberBuilder()
        .getBodyBuilder()
        .setName(index == 0 ? MARKUP : "member " + Long.toUnsignedString(key.b(), 36))
        .setCampus(campus == 0 ? MARKUP : "campus " + campus);
    return new Member(
        new Identity(new PeerId(key), new OwnerId(key), credential.build()),
        new Member.Presence("192.0.2." + index % 256 + ":7411", List.of(), true));
  }
}
