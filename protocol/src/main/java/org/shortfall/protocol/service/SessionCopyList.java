package org.shortfall.protocol.service;

import java.util.List;
import org.shortfall.model.SessionCopy;
import org.shortfall.model.SessionProgress;
import org.shortfall.model.Version;
import org.shortfall.model.VersionedInputs;

/** A drop copy's connections that no later one has taken up, oldest first. */
public record SessionCopyList(List<SessionCopy> copies) {}
