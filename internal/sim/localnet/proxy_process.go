package localnet

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"os/exec"
	"sync"
)

// relaysPerProxy keeps a proxy within a limit of 20,000 descriptors: each of
// 300 relays may hold several connections to each relay, at two descriptors each.
const relaysPerProxy = 8

// proxyProcess controls one `vostok sim proxy` child; see ServeProxy.
type proxyProcess struct {
	mutex   sync.Mutex
	command *exec.Cmd
	input   io.WriteCloser
	output  *json.Decoder
	stderr  bytes.Buffer
	stop    func() error
}

// startProxies starts at least minCount, unless some are running. A host without
// relays needs a proxy only for a view.
func (n *Network) startProxies(minCount int) error {
	if n.sharedProxyCount > 0 {
		return nil
	}
	n.hasStartedProxies = true
	requests := make([]proxyRequest, max(minCount, (len(n.nodes)+relaysPerProxy-1)/relaysPerProxy))
	for index, current := range n.nodes {
		proxied := current.ports.describeProxiedNode(current.entry.Domain)
		// Neighbours go to different proxies, because the first relays are the largest.
		request := &requests[index%len(requests)]
		request.Routes = append(request.Routes,
			route{Listen: current.ports.formatListenAddress(proxied.SMTPPort), Target: current.ports.formatListenAddress(current.entry.SMTPPort), Destination: current.name},
			route{Listen: current.ports.formatListenAddress(proxied.HTTPSPort), Target: current.ports.formatListenAddress(current.entry.HTTPSPort), Destination: current.name})
	}
	n.sharedProxyCount = len(requests)
	for range requests {
		if _, err := n.addProxy(); err != nil {
			return err
		}
	}
	for index, request := range requests {
		if _, err := n.proxies[index].call(request); err != nil {
			return err
		}
	}
	return nil
}

func (n *Network) addProxy() (*proxyProcess, error) {
	proxy, err := startProxy(n.options.Executable)
	if err != nil {
		return nil, fmt.Errorf("start federation proxy: %w", err)
	}
	n.proxies = append(n.proxies, proxy)
	return proxy, nil
}

func startProxy(executable string) (*proxyProcess, error) {
	proxy := &proxyProcess{command: exec.Command(executable, "sim", "proxy")}
	proxy.command.SysProcAttr = makeProcessAttributes(false)
	proxy.command.Stderr = &proxy.stderr
	var err error
	if proxy.input, err = proxy.command.StdinPipe(); err != nil {
		return nil, err
	}
	output, err := proxy.command.StdoutPipe()
	if err != nil {
		return nil, err
	}
	proxy.output = json.NewDecoder(output)
	proxy.stop = sync.OnceValue(func() error {
		_ = proxy.input.Close() // Wait reports a child that failed.
		if err := proxy.command.Wait(); err != nil {
			return fmt.Errorf("federation proxy: %w: %s", err, bytes.TrimSpace(proxy.stderr.Bytes()))
		}
		return nil
	})
	return proxy, proxy.command.Start()
}

func (p *proxyProcess) call(request proxyRequest) (proxyResponse, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var response proxyResponse
	err := json.NewEncoder(p.input).Encode(request)
	if err == nil {
		err = p.output.Decode(&response)
	}
	if err != nil {
		if exitErr := p.stop(); exitErr != nil {
			return proxyResponse{}, exitErr
		}
		return proxyResponse{}, fmt.Errorf("federation proxy: %w", err)
	}
	return response, nil
}
