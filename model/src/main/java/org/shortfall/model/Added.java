package org.shortfall.model;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a component that a stored record gained after its first release, or a constant that a stored enum gained. The
 * component is left out of the bytes while it is zero, false or null, and read as that when it is absent, so what was
 * stored before keeps its bytes and its hash.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.FIELD, ElementType.METHOD})
public @interface Added {
    /**
     * The first version whose journals may hold it: see {@link VersionedInputs}. The default is for what every node that
     * can join a cluster of this release already reads.
     */
    Version since() default Version.V1;

    /**
     * Whether a node leaves this component out while an earlier version is in effect. That is right only for a value which
     * the product derives from a message that the earlier release took as it was. A field that a sender states is never
     * dispensable: its input waits for the version that honours it.
     */
    boolean dispensable() default false;
}
