package org.shortfall.model.rows;

import java.util.List;
import java.util.stream.Stream;

/** The columns of one kind of row. Its {@code toString} names the kind for the user. */
public interface Layout {
    List<String> required();

    List<String> optional();

    /** The required ones, and then the others. */
    default List<String> columns() {
        return Stream.concat(required().stream(), optional().stream()).toList();
    }
}
