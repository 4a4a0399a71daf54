package quarry.jdk;

import java.io.BufferedWriter;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.util.Locale;

/**
 * It has the job's locale, charset and line separator, and not the machine's. Each call reaches the
 * same {@code write} as in the JDK, since a job's subclass or filter may override only some.
 */
@SuppressWarnings("AnnotateFormatMethod") // Jobs are compiled against the JDK's class.
public class PrintWriter extends Writer {
  protected Writer out;
  private final boolean flushesLines;
  private boolean hasFailed;
  private boolean isClosed;

  public PrintWriter(Writer out) {
    this(out, false);
  }

  public PrintWriter(Writer out, boolean flushesLines) {
    this.out = out;
    this.flushesLines = flushesLines;
  }

  public PrintWriter(OutputStream out) {
    this(out, false);
  }

  public PrintWriter(OutputStream out, boolean flushesLines) {
    this(new BufferedWriter(new OutputStreamWriter(out, StandardCharsets.UTF_8)), flushesLines);
  }

  private void attempt(Closeable action) {
    hasFailed |= isClosed;
    try {
      if (!isClosed) {
        action.close();
      }
    } catch (IOException e) {
      hasFailed = true;
    }
  }

  public boolean checkError() {
    if (!isClosed) {
      flush();
    }
    return (!isClosed && out instanceof PrintWriter inner) ? inner.checkError() : hasFailed;
  }

  @Override
  public void write(char[] text, int from, int length) {
    attempt(() -> out.write(text, from, length));
  }

  @Override
  public void write(String text, int from, int length) {
    attempt(() -> out.write(text, from, length));
  }

  @Override
  public void write(String text) {
    write(text, 0, text.length());
  }

  @Override
  public void write(char[] text) {
    write(text, 0, text.length);
  }

  @Override
  public void write(int letter) {
    attempt(() -> out.write(letter));
  }

  @Override
  public void flush() {
    attempt(out::flush);
  }

  @Override
  public void close() {
    if (!isClosed) {
      attempt(out);
    }
    isClosed = true;
  }

  @Override
  public PrintWriter append(CharSequence text) {
    write(String.valueOf(text));
    return this;
  }

  @Override
  public PrintWriter append(char letter) {
    write(letter);
    return this;
  }

  public void print(boolean value) {
    write(String.valueOf(value));
  }

  public void print(char value) {
    write(value);
  }

  public void print(int value) {
    write(String.valueOf(value));
  }

  public void print(long value) {
    write(String.valueOf(value));
  }

  public void print(float value) {
    write(String.valueOf(value));
  }

  public void print(double value) {
    write(String.valueOf(value));
  }

  public void print(char[] value) {
    write(value);
  }

  public void print(String value) {
    write(String.valueOf(value));
  }

  public void print(Object value) {
    write(String.valueOf(value));
  }

  public void println() {
    attempt(() -> out.write("\n"));
    endLine();
  }

  private void endLine() {
    if (flushesLines) {
      attempt(out::flush);
    }
  }

  public void println(boolean value) {
    print(value);
    println();
  }

  public void println(char value) {
    print(value);
    println();
  }

  public void println(int value) {
    print(value);
    println();
  }

  public void println(long value) {
    print(value);
    println();
  }

  public void println(float value) {
    print(value);
    println();
  }

  public void println(double value) {
    print(value);
    println();
  }

  public void println(char[] value) {
    print(value);
    println();
  }

  public void println(String value) {
    print(value);
    println();
  }

  public void println(Object value) {
    print(String.valueOf(value));
    println();
  }

  public PrintWriter printf(String format, Object... arguments) {
    return format(format, arguments);
  }

  public PrintWriter printf(Locale unused, String format, Object... arguments) {
    return writeFormatted(format, arguments);
  }

  public PrintWriter format(String format, Object... arguments) {
    return writeFormatted(format, arguments);
  }

  private PrintWriter writeFormatted(String format, Object[] arguments) {
    append(String.format(format, arguments));
    endLine();
    return this;
  }
}
