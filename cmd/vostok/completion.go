package main

import (
	"cmp"
	"strings"

	"github.com/spf13/cobra"

	"example.org/vostok/client"
)

// candidateLister returns the values that an argument can take in a profile.
type candidateLister func(*client.Client) ([]string, error)

// completeArguments completes argument n with the values of listers[n].
func (app *application) completeArguments(listers ...candidateLister) cobra.CompletionFunc {
	return func(_ *cobra.Command, arguments []string, prefix string) (matches []string, _ cobra.ShellCompDirective) {
		if len(arguments) >= len(listers) {
			return nil, cobra.ShellCompDirectiveNoFileComp
		}
		err := app.useProfile(nil, func(device *client.Client) error {
			candidates, err := listers[len(arguments)](device)
			for _, candidate := range candidates {
				if strings.HasPrefix(strings.ToLower(candidate), strings.ToLower(prefix)) {
					matches = append(matches, candidate)
				}
			}
			return err
		})
		if err != nil {
			return nil, cobra.ShellCompDirectiveError
		}
		return matches, cobra.ShellCompDirectiveNoFileComp
	}
}

func listContactNames(device *client.Client) (names []string, err error) {
	contacts, err := device.ListContacts()
	for _, contact := range contacts {
		names = append(names, cmp.Or(contact.Name, contact.Fingerprint.String()))
	}
	return names, err
}

func listGroupNames(device *client.Client) (names []string, err error) {
	groups, err := device.ListGroups()
	for _, group := range groups {
		names = append(names, cmp.Or(group.Name, group.ID))
	}
	return names, err
}

func listOwnAddresses(device *client.Client) (texts []string, err error) {
	addresses, err := device.ListAddresses()
	for _, own := range addresses {
		texts = append(texts, own.String())
	}
	return texts, err
}

func listOtherDeviceIDs(device *client.Client) (ids []string, err error) {
	devices, err := device.ListDevices()
	for _, other := range devices {
		if !other.Current {
			ids = append(ids, string(other.ID))
		}
	}
	return ids, err
}
