/**
 * Validates a module's functions and translates each to a static method of the JVM, in one pass
 * that adds what makes it repeatable:
 *
 * <ul>
 *   <li>Each instruction that runs costs one fuel. The count is tested in each loop, and on
 *       entering each function that calls others.
 *   <li>Each such function takes an estimate of its frame from an allowance, which it passes on. So
 *       recursion traps at one depth everywhere, long before the thread's stack is full.
 *   <li>A NaN that arithmetic made is replaced by the canonical one before its bits can be seen.
 * </ul>
 *
 * <p>No text of the module's enters a class, and the JVM verifies each class as any other.
 */
package quarry.wasm.translate;
