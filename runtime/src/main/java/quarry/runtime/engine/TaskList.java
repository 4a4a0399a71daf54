package quarry.runtime.engine;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import quarry.model.Malformed;
import quarry.model.Packing;
import quarry.model.Piece;
import quarry.model.Rope;
import quarry.model.Values;
import quarry.wire.Payload;

/**
 * Many tasks as one rope: the size of a table, the table, and then each large part once. The table
 * says how every task is pieced together, so it comes out as the same rope that went in, while the
 * list as a whole is packed into a few payloads.
 */
final class TaskList {
  private TaskList() {}

  @SuppressWarnings("EnumOrdinal") // As on the wire.
  static Rope encode(Iterator<Rope> tasks) throws IOException {
    ByteString.Output table = ByteString.newOutput();
    CodedOutputStream out = CodedOutputStream.newInstance(table);
    Rope.Builder parts = new Rope.Builder();
    Map<Payload, Integer> places = new HashMap<>();
    int partsSize = 0;
    while (tasks.hasNext()) {
      Rope task = tasks.next();
      out.writeUInt32NoTag(task.pieces().size());
      for (Piece piece : task.pieces()) {
        out.writeUInt32NoTag(piece.role.ordinal());
        if (piece.isLiteral()) {
          out.writeBytesNoTag(piece.bytes());
          continue;
        }
        if (places.putIfAbsent(piece.name(), partsSize) == null) {
          parts.add(piece);
          partsSize += piece.size;
        }
        out.writeUInt32NoTag(places.getOrDefault(piece.name(), 0));
        out.writeUInt32NoTag(piece.size);
      }
    }
    out.flush();
    Rope.Builder list = new Rope.Builder();
    list.add(ByteString.copyFrom(ByteBuffer.allocate(Integer.BYTES).putInt(table.size()).flip()));
    return Packing.of(list.add(table.toByteString()).add(parts.build()).build());
  }

  /** Reads only the table. Throws {@link Malformed}. */
  static List<Rope> decode(Rope list) throws IOException {
    Malformed.unless(list.size() >= Integer.BYTES, "a range is cut short");
    int tableSize = list.slice(0, Integer.BYTES).bytes().asReadOnlyByteBuffer().getInt();
    Malformed.unless(
        tableSize > 0 && tableSize <= list.size() - Integer.BYTES, "a range is cut short");
    CodedInputStream in =
        list.slice(Integer.BYTES, Integer.BYTES + tableSize).bytes().newCodedInput();
    Rope parts = list.from(Integer.BYTES + tableSize);
    Map<List<Integer>, Piece> seen = new HashMap<>();
    List<Rope> tasks = new ArrayList<>();
    while (!in.isAtEnd()) {
      Rope.Builder task = new Rope.Builder();
      long size = 0;
      for (int left = in.readUInt32(); left > 0; left--) {
        int role = in.readUInt32();
        if (Rope.role(role) == Piece.Role.LITERAL) {
          task.add(in.readBytes());
          continue;
        }
        List<Integer> entry = List.of(role, in.readUInt32(), in.readUInt32());
        size += entry.getLast();
        Malformed.unless(size <= Values.MAX_BYTES, "a range holds too large a task");
        task.add(
            seen.computeIfAbsent(
                entry, _ -> part(parts, Rope.role(role), entry.get(1), entry.get(2))));
      }
      tasks.add(task.build());
    }
    return tasks;
  }

  /** A payload that was not merged with others keeps its name, and is not read. */
  private static Piece part(Rope parts, Piece.Role role, int at, int size) {
    Malformed.unless(
        at >= 0 && size > 0 && size <= Math.min(Piece.MAX_BYTES, parts.size() - at),
        "a range lacks a part of a task");
    Rope part = parts.slice(at, at + size);
    return part.pieces().size() == 1 && part.pieces().getFirst().role == role
        ? part.pieces().getFirst()
        : new Piece(role, size, part::bytes, null);
  }
}
