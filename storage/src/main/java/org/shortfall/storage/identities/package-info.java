/** The store of identities: logs in immutable segments, and the runs that index them. journal/identity-store.md has the reasons. */
@NullMarked
package org.shortfall.storage.identities;

import org.jspecify.annotations.NullMarked;
