package quarry.wasm.job;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds the pointers in C and C++ types, from the debug information in one file's LLVM text. */
final class DebugTypes {
  private static final Pattern NODE = Pattern.compile("(?m)^(!\\d+) = (.*)");
  private static final Pattern REFERENCE = Pattern.compile("!\\d+");

  record Dimension(long count, long strideBytes) {}

  /** A part of an object. Within arrays it stands for that part of each element. */
  record Field(String path, long offset, List<Dimension> arrays) {
    Field member(String name, long at) {
      return new Field(name.isEmpty() ? path : path + "." + name, offset + at, arrays);
    }

    Field element(Dimension array) {
      return new Field(
          path + "[]", offset, Stream.concat(arrays.stream(), Stream.of(array)).toList());
    }
  }

  record Pointer(Field field, boolean isHandle) {}

  private final Map<String, String> nodes = new HashMap<>();

  DebugTypes(String llvm) {
    NODE.matcher(llvm).results().forEach(node -> nodes.put(node.group(1), node.group(2)));
  }

  /** The pointers in what an argument points to, given a global that points to such an argument. */
  List<Pointer> pointersBehind(String global) {
    String argument = base(get(get(global, "var"), "type"));
    String copied = tag(argument).equals("pointer_type") ? base(argument) : argument;
    return pointersIn(copied, new Field("", 0, List.of())).toList();
  }

  /** A union gives none, as nothing says which of its members is in use. */
  private Stream<Pointer> pointersIn(String type, Field field) {
    return switch (tag(type)) {
      case "pointer_type", "reference_type", "rvalue_reference_type" ->
          Stream.of(new Pointer(field, get(base(type), "name").matches("quarry_(value|step)_")));
      case "structure_type", "class_type" ->
          elements(type)
              .filter(part -> tag(part).matches("member|inheritance"))
              .filter(part -> !get(part, "flags").matches(".*DIFlag(StaticMember|Virtual).*"))
              .flatMap(part ->
                  pointersIn(
                      base(part), field.member(get(part, "name"), number(part, "offset") / 8)));
      case "array_type" -> {
        long count = elements(type).mapToLong(it -> number(it, "count")).reduce(1, (a, b) -> a * b);
        yield count == 0
            ? Stream.empty()
            : pointersIn(
                base(type), field.element(new Dimension(count, number(type, "size") / 8 / count)));
      }
      default -> Stream.empty();
    };
  }

  /** The type that the node is made from, without its aliases and qualifiers. */
  private String base(String node) {
    String type = get(node, "baseType");
    return tag(type).matches("typedef|(const|volatile|restrict|atomic)_type") ? base(type) : type;
  }

  private Stream<String> elements(String type) {
    String list = nodes.getOrDefault(get(type, "elements"), "");
    return REFERENCE.matcher(list).results().map(MatchResult::group);
  }

  private String tag(String node) {
    return get(node, "tag").replace("DW_TAG_", "");
  }

  /** LLVM leaves out a 0. The length of an array that has no fixed one counts as 0 too. */
  private long number(String node, String key) {
    String text = get(node, key);
    return text.matches("\\d+") ? Long.parseLong(text) : 0;
  }

  private String get(String node, String key) {
    Matcher value =
        Pattern.compile("[( ]" + key + ": \"?([^\",)]*)").matcher(nodes.getOrDefault(node, ""));
    return value.find() ? value.group(1) : "";
  }
}
