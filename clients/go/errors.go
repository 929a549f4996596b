package stratum

import (
	"errors"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "stratum.example/stratum/tablepb"
)

// Every error of a call matches exactly one of these under [errors.Is]. All but
// [ErrOutcomeUnknown] promise that nothing changed. If the call's context ended it, the error
// matches the context's error too, which says nothing of the outcome.
var (
	// ErrOutcomeUnknown means that the write may have taken effect, or may yet, but at most once.
	// To call again is to make another write.
	ErrOutcomeUnknown = errors.New("stratum: the write may or may not take effect")
	// ErrRefused means that no node served the call in time. It is safe to make it again.
	ErrRefused = errors.New("stratum: no node served the call, and nothing changed")
	// ErrOverloaded means that the cluster is offered more than it can do, and that too many of
	// this client's calls already wait to try again.
	ErrOverloaded = errors.New("stratum: the cluster is overloaded, and nothing changed")
	// ErrInvalid means that the same call would fail again.
	ErrInvalid = errors.New("stratum: invalid call")
	// ErrNoSuchTable means that the table was never created, or has been dropped.
	ErrNoSuchTable = errors.New("stratum: no such table")
	// ErrNoSuchRow is what [Table.Get] or [Table.LookUpOne] says of a row that is not there.
	ErrNoSuchRow = errors.New("stratum: no such row")
	// ErrDenied means that this client lacks a right.
	ErrDenied = errors.New("stratum: permission denied")
	// ErrVersionDiffers means that a row was not at the version that [Mutation.IfVersion] gave.
	ErrVersionDiffers = errors.New("stratum: a row is not at the expected version")
	// ErrConditionFailed means that a write had conditions, and that one of them or a version did not
	// hold. The error is a [ConditionError].
	ErrConditionFailed = errors.New("stratum: a condition does not hold")
	// ErrDuplicate means that the write would give two rows the same values in a unique index.
	ErrDuplicate = errors.New("stratum: " + duplicate)
	// ErrFenced means that a later holder of the lock of [Table.Fenced] has written.
	ErrFenced = errors.New("stratum: the write was fenced off")
	// ErrCursorTooOld means that the feed cannot go on from a watch's cursor. Forget what was
	// read, and watch again with the rows.
	ErrCursorTooOld = errors.New("stratum: the cursor is too old")
)

// duplicate begins the message of such a failure.
const duplicate = "duplicate value"

// finalErrors has the failures after which another attempt is of no use.
var finalErrors = map[pb.Code]error{
	pb.Code_CODE_INVALID:        ErrInvalid,
	pb.Code_CODE_NO_SUCH_TABLE:  ErrNoSuchTable,
	pb.Code_CODE_DENIED:         ErrDenied,
	pb.Code_CODE_FENCED:         ErrFenced,
	pb.Code_CODE_CURSOR_TOO_OLD: ErrCursorTooOld,
}

// statusCodes lacks Unavailable, since a transport that breaks says the same as a refusal.
var statusCodes = map[codes.Code]pb.Code{
	codes.InvalidArgument:    pb.Code_CODE_INVALID,
	codes.NotFound:           pb.Code_CODE_NO_SUCH_TABLE,
	codes.ResourceExhausted:  pb.Code_CODE_OVERLOADED,
	codes.FailedPrecondition: pb.Code_CODE_SESSION_EXPIRED,
	codes.Aborted:            pb.Code_CODE_FENCED,
	codes.PermissionDenied:   pb.Code_CODE_DENIED,
	codes.OutOfRange:         pb.Code_CODE_CURSOR_TOO_OLD,
}

// failureOf reads the error of a call that may have reached its node.
func failureOf(err error) *pb.Failure {
	failed := status.Convert(err)
	if code, isKnown := statusCodes[failed.Code()]; isKnown {
		return &pb.Failure{Code: code, Message: failed.Message()}
	}
	return lost(!strings.HasPrefix(failed.Message(), foreignNode), failed.Message())
}

// lost is the failure of an attempt that got no reply.
func lost(wasSent bool, why string) *pb.Failure {
	if wasSent {
		return &pb.Failure{Code: pb.Code_CODE_OUTCOME_UNKNOWN, Message: why}
	}
	return &pb.Failure{Code: pb.Code_CODE_REFUSED, Message: why}
}
