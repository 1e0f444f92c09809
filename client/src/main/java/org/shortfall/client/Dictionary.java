package org.shortfall.client;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.shortfall.model.InvalidInputException;
import org.shortfall.protocol.NameSpace;
import org.shortfall.protocol.wire.Wire;

/**
 * Numbers the names that a client sends. All its connections share the numbers, and each is told a name when it first
 * needs it. So a batch can move to another site as it is, and one encoding of some ticks serves every shard.
 */
final class Dictionary {
    /** The dictionary has no room for the name, which must travel as a literal. */
    static final int FULL = -1;

    private final List<Map<String, Integer>> refs = new ArrayList<>();
    private final List<List<String>> names = new ArrayList<>();
    private final int maxNames;
    private long chars;

    Dictionary(int maxNames) {
        this.maxNames = maxNames;
        for (int space = 0; space < NameSpace.ALL.size(); space++) {
            refs.add(new HashMap<>());
            names.add(new ArrayList<>());
        }
    }

    int ref(NameSpace space, String name) {
        Integer known = refs.get(space.index()).get(name);
        return known != null ? known : add(space, name);
    }

    String name(NameSpace space, int ref) {
        return names.get(space.index()).get(ref);
    }

    /** UTF-8 would turn half a surrogate pair into a question mark, and so the name into another. */
    static void requireUnicode(NameSpace space, String name) {
        if (name.codePoints().anyMatch(point -> Character.getType(point) == Character.SURROGATE)) {
            throw new InvalidInputException(space.label() + " '" + name + "' is not valid Unicode");
        }
    }

    private int add(NameSpace space, String name) {
        requireUnicode(space, name);
        List<String> ofSpace = names.get(space.index());
        if (ofSpace.size() == maxNames || chars + name.length() > Wire.MAX_NAME_CHARS) {
            return FULL;
        }
        chars += name.length();
        refs.get(space.index()).put(name, ofSpace.size());
        ofSpace.add(name);
        return ofSpace.size() - 1;
    }
}
