package move

// StateMailRequestName and MailAccountState are for package move_test.
const StateMailRequestName = stateMailRequestName

var MailAccountState = (*Service).mailAccountState
