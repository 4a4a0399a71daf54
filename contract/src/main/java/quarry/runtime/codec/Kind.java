package quarry.runtime.codec;

import java.util.List;

/**
 * The objects that travel as a list of parts, each kind for exactly one class as a job sees it. A
 * collection's parts are a header, such as its comparator, and then its elements in its own order.
 * Stored values hold the ordinals, so add new kinds at the end and remove none.
 */
enum Kind {
  ARRAY_LIST(Layout.ELEMENTS, 0, true),
  LINKED_LIST(Layout.ELEMENTS, 0, true),
  STACK(Layout.ELEMENTS, 0, true),
  VECTOR(Layout.ELEMENTS, 0, true),
  STORED_FIXED_SIZE_LIST(Layout.ELEMENTS, 0),

  /** What {@code Stream.toList} makes. */
  READ_ONLY_LIST(Layout.ELEMENTS, 0, false),
  DEQUE(Layout.ELEMENTS, 0, true),
  HEAP(Layout.ELEMENTS, 1, true),
  HASH_SET(Layout.ELEMENTS, 0, true),
  LINKED_SET(Layout.ELEMENTS, 0, true),

  /** What {@code Collections.emptySet} and {@code singleton} make. */
  TINY_SET(Layout.ELEMENTS, 0, false),
  STORED_TREE_SET(Layout.ELEMENTS, 1),
  STORED_READ_ONLY_TREE_SET(Layout.ELEMENTS, 1),
  ENUM_SET(Layout.ELEMENTS, 1, true),
  HASH_MAP(Layout.PAIRS, 0, true),
  LINKED_MAP(Layout.PAIRS, 0, true),

  /** What {@code Collections.emptyMap} and {@code singletonMap} make. */
  TINY_MAP(Layout.PAIRS, 0, false),
  STORED_TREE_MAP(Layout.PAIRS, 1),
  STORED_READ_ONLY_TREE_MAP(Layout.PAIRS, 1),
  ENUM_MAP(Layout.PAIRS, 1, true),
  ENTRY(Layout.FIELDS, 0, true),
  READ_ONLY_ENTRY(Layout.FIELDS, 0, false),

  /** A {@code BitSet} whose export shows its words. */
  STORED_WORDS(Layout.FIELDS, 0),
  TEXT(Layout.FIELDS, 0, true),
  ATOMIC_INT(Layout.FIELDS, 0, true),
  ATOMIC_LONG(Layout.FIELDS, 0, true),
  ATOMIC_REFERENCE(Layout.FIELDS, 0, true),
  PRECISION(Layout.FIELDS, 0, false),
  COMPARATOR(Layout.FIELDS, 0, false),

  /**
   * An object of a plain class. Its parts are its fields, and go as {@link Tag#NAMED_OBJECT} says.
   */
  OWN_OBJECT(Layout.FIELDS, 0, true),
  ATOMIC_BOOLEAN(Layout.FIELDS, 0, true),
  SOLUTION(Layout.FIELDS, 0, false),
  BEST_MOVE(Layout.FIELDS, 0, false),
  STORED_KEYS(Layout.ELEMENTS, 0),
  STORED_SORTED_KEYS(Layout.ELEMENTS, 1),
  STORED_VALUES(Layout.ELEMENTS, 0),

  /** See {@code Wrappers}. */
  WRAPPER(Layout.FIELDS, 0, false),

  /** A collection or map of a class of the job's, which goes like {@link #OWN_OBJECT}. */
  OWN_COLLECTION(Layout.FIELDS, 0, true),

  /** The call that makes one of the {@code Views}, and what it shows. */
  VIEW(Layout.FIELDS, 0, false),
  BITS(Layout.FIELDS, 0, true),
  STORED_SET_FROM_TREE(Layout.ELEMENTS, 1),

  /** What {@code List.of} makes, which may not be asked about null. */
  NULL_FREE_LIST(Layout.ELEMENTS, 0, false),
  SINGLETON_LIST(Layout.ELEMENTS, 0, false),
  COPIES(Layout.ELEMENTS, 0, false),
  NULL_FREE_SET(Layout.ELEMENTS, 0, true),
  NULL_FREE_MAP(Layout.PAIRS, 0, true),
  STORED_TYPED_LIST(Layout.ELEMENTS, 1),

  /** What {@code Function.identity}, {@code andThen}, {@code negate} and the like make. */
  COMBINATOR(Layout.FIELDS, 0, false),

  /** The header is the comparator and the shape (see {@code TreeShapes}). */
  TREE_SET(Layout.ELEMENTS, 2, true),
  TREE_MAP(Layout.PAIRS, 2, true),

  /** What {@code Arrays.asList} makes. Its one part is the array. */
  ARRAY_VIEW(Layout.FIELDS, 0, false),

  /** A {@code subList} that can never change. The header says if it may be asked about null. */
  IMMUTABLE_SUBLIST(Layout.ELEMENTS, 1, false),
  EMPTY_LIST(Layout.ELEMENTS, 0, false),

  /** What {@code Map.entry} makes. */
  NULL_FREE_ENTRY(Layout.FIELDS, 0, false),

  /** What a {@code LinkedHashMap}'s {@code firstEntry} and its kin make. */
  SNAPSHOT_ENTRY(Layout.FIELDS, 0, false),

  /** What {@code Collectors.partitioningBy} makes. */
  PARTITION(Layout.PAIRS, 0, false),
  /** One of the {@code Times}: its class and its text. */
  TIME(Layout.FIELDS, 1, false);

  /** What follows the header. */
  enum Layout {
    ELEMENTS,
    PAIRS,
    FIELDS
  }

  static final List<Kind> ALL = List.of(values());

  final Layout layout;

  /** How many parts precede the elements. */
  final int header;

  /** Whether its parts can be replaced. A view's cannot: a write changes what it shows. */
  final boolean canChange;

  Kind(Layout layout, int header, boolean canChange) {
    this.layout = layout;
    this.header = header;
    this.canChange = canChange;
  }

  /** A kind that only the results of releases up to 0.3.0 hold. Nothing writes or builds it. */
  Kind(Layout layout, int header) {
    this(layout, header, false);
  }

  /** Whether its parts are the fields of one of the job's classes. */
  boolean isOwn() {
    return this == OWN_OBJECT || this == OWN_COLLECTION;
  }

  /** Whether a write to it would go to another object. */
  boolean writesThrough() {
    return this == VIEW || this == ARRAY_VIEW;
  }

  /** Whether Java leaves the order of its elements open. */
  boolean isUnordered() {
    return this == HASH_SET || this == HASH_MAP || this == HEAP;
  }

  /** Whether building it hashes its elements or keys. */
  boolean isHashed() {
    return switch (this) {
      case HASH_SET, LINKED_SET, NULL_FREE_SET, HASH_MAP, LINKED_MAP, NULL_FREE_MAP -> true;
      default -> false;
    };
  }

  /** How many parts make one element. */
  int partsPerElement() {
    return layout == Layout.PAIRS ? 2 : 1;
  }
}
