package quarry.wasm.toolchain;

import java.util.List;
import java.util.regex.MatchResult;
import java.util.stream.Stream;

/** Finds the pointers in C and C++ types, from the debug information in one file's LLVM text. */
final class DebugTypes {
  /** A count of 0 stands for as many as are copied. */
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

  /** {@code target} is the node of the type that it points to, or empty if that is not known. */
  record Pointer(Field field, String target) {}

  private final LlvmFile file;

  DebugTypes(LlvmFile file) {
    this.file = file;
  }

  /** The pointers in what an argument points to, given a global that points to such an argument. */
  List<Pointer> pointersBehind(String global) {
    String argument = base(file.get(file.get(global, "var"), "type"));
    String copied = tag(argument).equals("pointer_type") ? base(argument) : argument;
    List<Pointer> ofOne = pointersIn(copied, new Field("", 0, List.of())).toList();
    boolean isOpen =
        ofOne.stream().flatMap(it -> it.field.arrays.stream()).anyMatch(it -> it.count == 0)
            || elements(copied).reduce((_, last) -> last).filter(this::mayGoOn).isPresent();
    Dimension copies = new Dimension(0, sizeOf(copied));
    return isOpen || copies.strideBytes == 0
        ? ofOne
        : pointersIn(copied, new Field("", 0, List.of(copies))).toList();
  }

  boolean isHandle(Pointer pointer) {
    return file.get(pointer.target, "name").matches("quarry_(value|step)_");
  }

  /** Whether a struct's last member is an array of the kind that is used past the struct's end. */
  private boolean mayGoOn(String member) {
    return tag(base(member)).equals("array_type") && lengthOf(base(member)) <= 1;
  }

  private long lengthOf(String array) {
    return elements(array).mapToLong(it -> file.number(it, "count")).reduce(1, (a, b) -> a * b);
  }

  /** A union gives those of all its members, as nothing says which is in use. */
  private Stream<Pointer> pointersIn(String type, Field field) {
    return switch (tag(type)) {
      case "pointer_type", "reference_type", "rvalue_reference_type" ->
          Stream.of(new Pointer(field, base(type)));
      case "typedef" -> Stream.of(new Pointer(field, ""));
      case "structure_type", "class_type", "union_type" ->
          elements(type)
              .filter(part -> tag(part).matches("member|inheritance"))
              .filter(part -> !file.get(part, "flags").matches(".*DIFlag(StaticMember|Virtual).*"))
              .flatMap(part ->
                  pointersIn(
                      base(part),
                      field.member(file.get(part, "name"), file.number(part, "offset") / 8)));
      case "array_type" ->
          pointersIn(base(type), field.element(new Dimension(lengthOf(type), sizeOf(base(type)))));
      default -> Stream.empty();
    };
  }

  private long sizeOf(String type) {
    return tag(type).equals("typedef") ? sizeOf(base(type)) : file.number(type, "size") / 8;
  }

  /**
   * The type that the node is made from, without its qualifiers. Of aliases, only the integers that
   * are meant for addresses stay.
   */
  private String base(String node) {
    String type = file.get(node, "baseType");
    return tag(type).matches("typedef|(const|volatile|restrict|atomic)_type")
            && !file.get(type, "name").matches("u?intptr_t")
        ? base(type)
        : type;
  }

  private Stream<String> elements(String type) {
    String list = file.definitionOf(file.get(type, "elements"));
    return LlvmFile.REFERENCE.matcher(list).results().map(MatchResult::group);
  }

  private String tag(String node) {
    return file.get(node, "tag").replace("DW_TAG_", "");
  }
}
