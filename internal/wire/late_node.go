package wire

// MethodReportLateNode tells another gateway that a node has delayed a read. The header is the node's ID, and the
// reply has no parts.
const MethodReportLateNode uint8 = 100
