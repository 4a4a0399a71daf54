package quarry.jdk;

import java.util.HashMap;

/** The collector never removes a key. */
@SuppressWarnings("serial")
public class WeakHashMap<K, V> extends HashMap<K, V> {}
